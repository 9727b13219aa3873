#include "proxy/tcp/pump.hpp"

namespace seawall::proxy {

bool Pump::owes_bytes() const {
  return state_ != State::receiver_failed && !to_.was_reset() && !(has_caught_up_ && to_.is_acknowledged());
}

Io Pump::send(std::string_view& unsent) {
  if (is_urgent_ && !unsent.empty()) {
    std::string_view urgent = unsent.substr(0, 1);
    to_.urge_next_write();
    if (const Io sent = to_.try_send(urgent); sent != Io::done) return sent;
    unsent.remove_prefix(1);
    is_urgent_ = false;
  }
  return to_.try_send(unsent);
}

size_t Pump::run() {
  size_t moved = 0;
  while (state_ == State::open) {
    has_caught_up_ = false;
    std::string_view unsent = from_.input.view();
    const Io sent = send(unsent);
    const size_t taken = from_.input.view().size() - unsent.size();
    from_.input.consume(taken);
    moved += taken;
    if (sent == Io::failed) state_ = State::receiver_failed;
    if (sent != Io::done || from_.must_give_way()) break;
    const Io received = from_.try_receive();
    has_caught_up_ = received > Io::blocked || (received == Io::blocked && !from_.awaits_turn_to_read());
    if (received == Io::blocked) break;
    is_urgent_ = from_.read_urgent_byte() && !from_.uses_tls() && !to_.uses_tls();
    if (received == Io::failed) state_ = State::sender_failed;
    if (received == Io::closed) {
      state_ = State::finished;
      to_.finish_sending();
    }
  }
  return moved;
}

}  // namespace seawall::proxy

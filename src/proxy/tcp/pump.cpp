#include "proxy/tcp/pump.hpp"

namespace seawall::proxy {

size_t Pump::run() {
  size_t moved = 0;
  while (state_ == State::open) {
    has_caught_up_ = false;
    std::string_view unsent = from_.input.view();
    const Io sent = to_.try_send(unsent);
    const size_t taken = from_.input.view().size() - unsent.size();
    from_.input.consume(taken);
    moved += taken;
    if (sent == Io::failed) state_ = State::receiver_failed;
    if (sent != Io::done || from_.must_give_way()) break;
    const Io received = from_.try_receive();
    has_caught_up_ = received != Io::done;
    if (received == Io::blocked) break;
    if (received == Io::failed) state_ = State::sender_failed;
    if (received == Io::closed) {
      state_ = State::finished;
      to_.finish_sending();
    }
  }
  return moved;
}

}  // namespace seawall::proxy

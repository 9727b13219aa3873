#include "proxy/io/transport.hpp"

namespace seawall::proxy {

constexpr int kReadsPerTurn = 16;
constexpr Duration kWorkOfARead = 50us;

Io Transport::write_all(std::string_view& bytes) {
  if (ranks_as_handshake() && !bytes.empty()) rank(Poller::Rank::request);
  Io result = Io::done;
  for (size_t count = 0; result == Io::done && !bytes.empty(); bytes.remove_prefix(count)) {
    result = write(bytes, count);
    written_bytes_ += count;
  }
  return result;
}

bool Transport::must_give_way(Duration worked) {
  if (worked == Duration() && pipe() != nullptr) return false;  // it holds only its window
  reads_in_a_row_ += 1 + static_cast<int>(worked / kWorkOfARead);
  if (reads_in_a_row_ <= kReadsPerTurn) return false;
  poller_.enqueue(*this);
  return true;
}

void Transport::wake() {
  if (whole_ != nullptr) return whole_->on_part_ready();
  reads_in_a_row_ = 0;
  if (fiber_ != nullptr) fiber_->wake();
}

}  // namespace seawall::proxy

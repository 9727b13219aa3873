#include "flows/tcp/connection.hpp"

#include "flows/tcp/hybrid_tcp.hpp"

namespace seawall::flows {

TcpConnection::TcpConnection(HybridTcp& stack, const TcpState& state, Instant now)
    : stack_(&stack), fast_(state, now) {}

TcpConnection::~TcpConnection() {
  if (!was_reset()) stack_->close(*this);
}

void TcpConnection::consume(size_t count) {
  unread_ = Bytes(unread_.begin() + static_cast<std::ptrdiff_t>(count), unread_.end());
}

size_t TcpConnection::write(ByteView bytes, Instant now) {
  return was_reset() ? 0 : stack_->send(*this, bytes, now);
}

void TcpConnection::abort() {
  resets_on_close_ = true;
  unread_ = {};
  if (!was_reset()) stack_->close(*this);
}

void TcpConnection::accept(Instant now) {
  is_deferred_ = false;
  if (!was_reset()) stack_->receive_deferred(fast_.flow(), now);
}

void TcpConnection::acknowledge_now(Instant now) {
  if (!was_reset()) stack_->acknowledge(*this, now);
}

void TcpConnection::finish(Instant now) {
  if (!was_reset()) stack_->finish(*this, now);
}

void TcpConnection::hand_over(Instant now) {
  if (!was_reset()) stack_->hand_over(*this, now);
}

}  // namespace seawall::flows

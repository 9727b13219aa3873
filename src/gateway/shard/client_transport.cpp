#include "gateway/shard/client_transport.hpp"

#include <cstdlib>
#include <cstring>

namespace seawall::gateway {

using proxy::Io;

namespace {

/// Longer than the pause by which the proxy tells a client that asks again at once.
constexpr Duration kPause = 50ms;

/// Gives the kernel every connection whose client sends anything, until it next comes to rest. Turn it on
/// only to test that path with clients that would stay on the fast one. It gains nothing else, and costs CPU
/// and descriptors (journal/decisions/lab/testing-the-kernels-tcp.md).
bool prefers_kernel() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): nothing sets it
  static const char* const value = std::getenv("SEAWALL_KERNEL_TCP");
  return value != nullptr && std::string_view(value) == "1";
}

}  // namespace

ClientTransport::ClientTransport(Intake& intake, std::unique_ptr<flows::TcpConnection> connection,
                                 config::NodeId site)
    : Transport(intake.poller()), intake_(intake), connection_(std::move(connection)), site_(site) {
  connection_->set_user(*this);
  if (!connection_->unread().empty()) poller_.enqueue(*this);  // a handshake must wait for its turn
}

// Such a client would pay the intake's wait at each step, and seem more patient than it is.
bool ClientTransport::is_in_conversation() const {
  return Clock::now() - last_active_ < connection_->round_trip() + kPause;
}

void ClientTransport::on_news() {
  const bool is_new_request =
      !connection_->unread().empty() && !ranks_as_handshake() && !is_in_conversation();
  is_new_request ? intake_.add(*this) : poller_.enqueue(*this);
}

void ClientTransport::on_socket(UniqueFd given) {
  kernel_ = std::make_unique<proxy::SocketTransport>(poller_, std::move(given));
  kernel_->belong_to(*this);
  if (connection_->resets_on_close()) kernel_->reset_on_close(true);
  if (is_shut_down_) kernel_->shutdown();
  if (is_narrow_) kernel_->narrow();
}

void ClientTransport::on_socket_retired() {
  kernel_.reset();
  on_news();  // the socket's last event may not have been delivered
}

Io ClientTransport::read(std::span<char> into, size_t& count) {
  const ByteView unread = connection_->unread();
  count = std::min(into.size(), unread.size());
  if (count > 0) {
    std::memcpy(into.data(), unread.data(), count);
    connection_->consume(count);
    is_past_handshake_ = !ranks_as_handshake();
    if (is_past_handshake_) last_active_ = Clock::now();
    if (prefers_kernel()) connection_->hand_over(Clock::now());
    return Io::done;
  }
  if (kernel_) return kernel_->read(into, count);
  if (connection_->was_reset()) return Io::failed;
  return connection_->client_has_finished() ? Io::closed : Io::blocked;
}

Io ClientTransport::write(std::string_view bytes, size_t& count) {
  const Instant now = Clock::now();
  if (is_past_handshake_) last_active_ = now;
  count = kernel_ ? 0 : connection_->write(as_bytes(bytes), now);
  if (kernel_) return kernel_->write(bytes, count);  // which that write may have made
  if (count > 0) return Io::done;
  return connection_->was_reset() ? Io::failed : Io::blocked;
}

void ClientTransport::shutdown() {
  is_shut_down_ = true;
  kernel_ ? kernel_->shutdown() : connection_->finish(Clock::now());
}

void ClientTransport::reset_on_close(bool reset) {
  connection_->reset_on_close(reset);
  if (kernel_) kernel_->reset_on_close(reset);
}

void ClientTransport::abort() {
  if (kernel_) kernel_->abort();
  connection_->abort();
}

void ClientTransport::acknowledge_now() {
  kernel_ ? kernel_->acknowledge_now() : connection_->acknowledge_now(Clock::now());
}

// The fast path's buffers are small anyway.
void ClientTransport::narrow() {
  is_narrow_ = true;
  if (kernel_) kernel_->narrow();
}

void ClientTransport::urge_next_write() {
  connection_->hand_over(Clock::now());
  if (kernel_) kernel_->urge_next_write();
}

void ClientTransport::expect_input() {
  if (kernel_) kernel_->expect_input();
}

bool ClientTransport::was_reset() const {
  return kernel_ ? kernel_->was_reset() : connection_->was_reset();
}

bool ClientTransport::is_closing() const {
  return kernel_ ? kernel_->is_closing() : connection_->was_reset() || connection_->client_has_finished();
}

size_t ClientTransport::unacknowledged_bytes() const {
  return kernel_ ? kernel_->unacknowledged_bytes() : connection_->unacknowledged_bytes();
}

size_t ClientTransport::held_bytes() const {
  return connection_->held_bytes() + (kernel_ ? kernel_->held_bytes() : 0);
}

Duration ClientTransport::round_trip() const {
  const Duration measured = kernel_ ? kernel_->round_trip() : Duration();
  return measured > Duration() ? measured : connection_->round_trip();
}

}  // namespace seawall::gateway

#include "proxy/io/stream.hpp"

#include <array>
#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"
#include "proxy/io/pipe_transport.hpp"
#include "proxy/io/socket_transport.hpp"
#include "proxy/tls/layer.hpp"
#include "proxy/worker/read_pace.hpp"

namespace seawall::proxy {

constexpr Duration kProgressPeriod = 1s;

std::string& InputBuffer::for_appending() {
  return bytes_.erase(0, std::exchange(start_, 0));
}

void InputBuffer::consume(size_t count) {
  start_ += count;
  if (!empty()) return;
  std::string().swap(bytes_);
  start_ = 0;
}

Stream::Stream(std::unique_ptr<Transport> transport, TlsSession tls)
    : transport_(std::move(transport)),
      tls_(tls ? std::make_unique<TlsLayer>(*transport_, std::move(tls)) : nullptr) {}

Stream::Stream(Poller& poller, UniqueFd socket, TlsSession tls)
    : Stream(std::make_unique<SocketTransport>(poller, std::move(socket)), std::move(tls)) {}

Stream::Stream(Poller& poller, std::unique_ptr<detour::Pipe> pipe)
    : Stream(std::make_unique<PipeTransport>(poller, std::move(pipe)), nullptr) {}

Stream::~Stream() = default;

Stream::Rare& Stream::rare() {
  if (!rare_) rare_ = std::make_unique<Rare>();
  return *rare_;
}

void Stream::start_tls(TlsSession tls) {
  tls_ = std::make_unique<TlsLayer>(*transport_, std::move(tls), input.view());
  input.consume(input.view().size());
}

Io Stream::try_handshake() {
  const Io result = transport_->awaits_turn() ? Io::blocked : transport_->connected();
  return result == Io::done && tls_ ? tls_->shake_hands(input.for_appending()) : result;
}

Task<Io> Stream::handshake(Instant deadline) {
  while (true) {
    const Io result = try_handshake();
    if (result != Io::blocked || !co_await fiber().wait(deadline)) co_return result;
  }
}

bool Stream::awaits_turn_to_read() const {
  return pace_ != nullptr && pace_->is_waiting();
}

void Stream::charge_frames(size_t frames) {
  if (pace_ != nullptr && frames > 0) pace_->charge(frames);
}

Io Stream::try_receive() {
  return pace_ != nullptr && pace_->must_wait() && !was_reset() ? Io::blocked : receive_out_of_turn();
}

Io Stream::receive_out_of_turn() {
  if (rare_ && rare_->is_aborted) return Io::failed;
  if (tls_) {
    const size_t before = input.view().size();
    size_t records = 0;
    const Io result = tls_->receive(input.for_appending(), &records);
    if (pace_ != nullptr) {
      pace_->earn(input.view().size() - before);
      pace_->charge(records);
    }
    input.consume(0);  // records without data may have left an empty buffer
    return result;
  }
  std::array<char, kReadBytes> bytes;
  size_t count = 0;
  const Io result = transport_->read(bytes, count);
  if (result == Io::done) input.append({bytes.data(), count});
  return result;
}

Task<Io> Stream::receive(Instant deadline) {
  if (must_give_way()) co_await fiber().wait(Fiber::kNever);
  while (true) {
    if (const Io result = try_receive(); result != Io::blocked) co_return result;
    if (!co_await fiber().wait(deadline)) co_return Io::blocked;
  }
}

Io Stream::try_send(std::string_view& bytes) {
  if (tls_) return tls_->send(bytes);
  return transport_->write_all(bytes);
}

// The kernel wakes a writer only once a third of its buffer is free, which can take a slow reader minutes.
// And it may grow that buffer for one that reads nothing. So only what the peer has taken is progress.
Task<Io> Stream::send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile) {
  while (true) {
    if (const Io result = try_send(bytes); result != Io::blocked) co_return result;
    if (meanwhile != nullptr && (*meanwhile)()) rare().last_taken = Clock::now();
    const Instant deadline = last_taken() + patience;
    const Instant now = Clock::now();
    if (now >= deadline) co_return Io::blocked;
    co_await fiber().wait(std::min(deadline, now + kProgressPeriod));
  }
}

Instant Stream::last_taken() {
  const std::uint64_t taken = acknowledged_bytes();
  if (std::exchange(rare().taken_bytes, taken) != taken) rare().last_taken = Clock::now();
  return rare().last_taken;
}

std::optional<Instant> Stream::stalled_since() {
  return is_acknowledged() ? std::nullopt : std::optional(last_taken());
}

Task<bool> Stream::await_delivery(Duration patience) {
  Instant deadline = Clock::now() + patience;
  for (size_t left = unacknowledged_bytes(); left > 0 && !was_reset();) {
    if (Clock::now() >= deadline) co_return false;
    co_await fiber().wait(Clock::now());  // acknowledgements raise no event
    const size_t earlier = std::exchange(left, unacknowledged_bytes());
    if (left < earlier) deadline = Clock::now() + patience;
  }
  co_return true;
}

bool Stream::is_quiet() {
  transport_->expect_input();
  return receive_out_of_turn() == Io::blocked;
}

Task<bool> Stream::break_off(Duration patience) {
  if (!tls_) co_return true;
  const Instant deadline = Clock::now() + patience;
  while (tls_->break_off() == Io::blocked) {
    if (!co_await fiber().wait(deadline)) co_return false;
  }
  co_return co_await await_delivery(patience);
}

void Stream::finish_sending() {
  if (tls_) tls_->finish_sending();
  transport_->shutdown();
}

void Stream::abort() {
  transport_->abort();
  input.consume(input.view().size());
  rare().is_aborted = true;
}

bool Stream::is_closing() const {
  return (tls_ && tls_->has_closing_alert()) || transport_->is_closing();
}

const Endpoint& Stream::own_end() {
  std::optional<Endpoint>& known = rare().own_end;
  if (known) return *known;
  boost::asio::ip::tcp::endpoint own;
  socklen_t size = own.capacity();
  getsockname(socket(), own.data(), &size);
  return known.emplace(from_asio(own));
}

std::string_view Stream::fingerprint() const {
  return tls_ ? tls_->fingerprint() : "";
}

std::string_view Stream::server_name() const {
  return tls_ ? std::string_view(tls_->server_name()) : "";
}

const CertifiedClient* Stream::certified_client() const {
  return tls_ ? tls_->client() : nullptr;
}

bool Stream::speaks_http2() const {
  return tls_ && tls_->speaks_http2();
}

bool Stream::is_worn() const {
  return tls_ && tls_->is_worn();
}

}  // namespace seawall::proxy

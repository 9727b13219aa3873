#include "proxy/io/stream.hpp"

#include <array>

#include "proxy/io/pipe_transport.hpp"
#include "proxy/io/socket_transport.hpp"
#include "proxy/tls/layer.hpp"

namespace seawall::proxy {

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

Stream::Stream(Poller&, std::unique_ptr<detour::Pipe> pipe)
    : Stream(std::make_unique<PipeTransport>(std::move(pipe)), nullptr) {}

Stream::~Stream() = default;

void Stream::start_tls(TlsSession tls) {
  tls_ = std::make_unique<TlsLayer>(*transport_, std::move(tls), input.view());
  input.consume(input.view().size());
}

Task<Io> Stream::handshake(Instant deadline) {
  while (true) {
    Io result = transport_->connected();
    if (result == Io::done && tls_) result = tls_->shake_hands(input.for_appending());
    if (result != Io::blocked || !co_await fiber_->wait(deadline)) co_return result;
  }
}

Io Stream::try_receive() {
  if (tls_) {
    const Io result = tls_->receive(input.for_appending());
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
  if (must_give_way()) co_await fiber_->wait(Fiber::kNever);
  while (true) {
    if (const Io result = try_receive(); result != Io::blocked) co_return result;
    if (!co_await fiber_->wait(deadline)) co_return Io::blocked;
  }
}

Io Stream::try_send(std::string_view& bytes) {
  if (tls_) return tls_->send(bytes);
  return transport_->write_all(bytes);
}

Task<Io> Stream::send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile) {
  Instant deadline = Fiber::kNever;
  while (true) {
    const size_t before = bytes.size();
    if (const Io result = try_send(bytes); result != Io::blocked) co_return result;
    const bool other_moved = meanwhile != nullptr && (*meanwhile)();
    if (deadline == Fiber::kNever || other_moved || bytes.size() < before) deadline = Clock::now() + patience;
    if (!co_await fiber_->wait(deadline)) co_return Io::blocked;
  }
}

bool Stream::is_quiet() {
  transport_->expect_input();
  return try_receive() == Io::blocked;
}

void Stream::finish_sending() {
  if (tls_) tls_->finish_sending();
  transport_->shutdown();
}

CertifiedClient* Stream::certified_client() const {
  return tls_ ? tls_->client() : nullptr;
}

bool Stream::is_worn() const {
  return tls_ && tls_->is_worn();
}

}  // namespace seawall::proxy

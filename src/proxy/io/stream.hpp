// A connection, with or without TLS, as a fiber sees it. An idle one holds no buffer.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/unique_fd.hpp"
#include "proxy/io/poller.hpp"
#include "proxy/io/transport.hpp"
#include "proxy/tls/context.hpp"

namespace seawall::proxy {

class TlsLayer;

/// Bytes that were received and not yet parsed.
class InputBuffer {
 public:
  [[nodiscard]] std::string_view view() const { return std::string_view(bytes_).substr(start_); }
  [[nodiscard]] bool empty() const { return start_ == bytes_.size(); }
  void append(std::string_view bytes) { for_appending() += bytes; }
  std::string& for_appending();
  void consume(size_t count);

 private:
  std::string bytes_;
  size_t start_ = 0;
};

class Stream {
 public:
  /// With `tls`, call handshake() first.
  Stream(std::unique_ptr<Transport> transport, TlsSession tls);
  /// Takes a non-blocking socket.
  Stream(Poller& poller, UniqueFd socket, TlsSession tls);
  Stream(Poller& poller, std::unique_ptr<detour::Pipe> pipe);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  /// Events wake this fiber, and the Tasks below sleep on it. Null while the stream rests in a pool.
  void attach(Fiber* fiber) { transport_->attach(fiber_ = fiber); }

  /// For a stream without TLS so far. What is in `input` begins the handshake.
  void start_tls(TlsSession tls);
  /// Waits for TCP to connect, and then for TLS.
  Task<Io> handshake(Instant deadline);

  /// Adds what has arrived, up to kReadBytes, to `input`.
  Io try_receive();
  Task<Io> receive(Instant deadline);
  /// Removes what was sent from the front of `bytes`. After `blocked`, offer the same bytes again.
  Io try_send(std::string_view& bytes);
  /// Gives up if the peer takes nothing for as long as `patience`. `meanwhile` is called before each wait,
  /// and renews the patience by returning true.
  Task<Io> send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile = nullptr);

  /// Looks, whatever the last events said, whether the peer has neither closed nor sent anything.
  bool is_quiet();
  /// Tells the peer that what it has been sent is complete.
  void finish_sending();

  /// Transport describes these.
  bool must_give_way() { return transport_->must_give_way(); }
  void reset_on_close(bool reset) { transport_->reset_on_close(reset); }
  [[nodiscard]] bool was_reset() const { return transport_->was_reset(); }
  [[nodiscard]] bool is_closing() const { return transport_->is_closing(); }
  [[nodiscard]] bool is_acknowledged() const { return transport_->is_acknowledged(); }
  [[nodiscard]] Duration round_trip() const { return transport_->round_trip(); }
  [[nodiscard]] detour::Pipe* pipe() const { return transport_->pipe(); }

  [[nodiscard]] bool uses_tls() const { return tls_ != nullptr; }
  /// Null unless the peer is a client that has shown a certificate.
  [[nodiscard]] CertifiedClient* certified_client() const;
  /// Whether its TLS keys have been used so much that it should end when it can.
  [[nodiscard]] bool is_worn() const;

  InputBuffer input;

 private:
  std::unique_ptr<Transport> transport_;
  Fiber* fiber_ = nullptr;
  std::unique_ptr<TlsLayer> tls_;
};

}  // namespace seawall::proxy

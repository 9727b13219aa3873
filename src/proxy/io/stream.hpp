// A connection, with or without TLS, as a fiber sees it. An idle one holds no buffer.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/address.hpp"
#include "base/unique_fd.hpp"
#include "proxy/io/poller.hpp"
#include "proxy/io/socket_use.hpp"
#include "proxy/io/transport.hpp"
#include "proxy/parked.hpp"
#include "proxy/tls/context.hpp"

namespace seawall::proxy {

class ReadPace;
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

class Stream : public SocketUse {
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
  void attach(Fiber* fiber) { transport_->attach(fiber); }

  /// For a client's connection. Its reads are then also `blocked` until their turn, for which the fiber is
  /// woken.
  void read_at(ReadPace& pace) { pace_ = &pace; }
  [[nodiscard]] bool awaits_turn_to_read() const;
  /// The last read held so many frames.
  void charge_frames(size_t frames);

  /// For a stream without TLS so far. What is in `input` begins the handshake.
  void start_tls(TlsSession tls);
  /// Waits for TCP to connect, and then for TLS.
  Task<Io> handshake(Instant deadline);
  Io try_handshake();

  /// Adds what has arrived, up to kReadBytes, to `input`.
  Io try_receive();
  /// The same, for a caller that must know whether anything has arrived.
  Io receive_out_of_turn();
  Task<Io> receive(Instant deadline);
  /// Removes what was sent from the front of `bytes`. After `blocked`, offer the same bytes again.
  Io try_send(std::string_view& bytes);
  /// Gives up if the peer takes nothing for as long as `patience`. `meanwhile` is called before each wait,
  /// and renews the patience by returning true.
  Task<Io> send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile = nullptr);
  /// Waits until the peer's TCP has confirmed all. False if it takes nothing for as long as `patience`.
  Task<bool> await_delivery(Duration patience);
  /// When the peer was last seen to take any of the bytes that wait for it. Nothing if none do.
  std::optional<Instant> stalled_since();

  /// Looks, whatever the last events said, whether the peer has neither closed nor sent anything.
  bool is_quiet();
  /// Tells the peer that what it has been sent is complete.
  void finish_sending();
  /// Tells it that it is not, before a reset: some TLS libraries report that as an orderly end. False if the
  /// peer does not take the alert in time.
  Task<bool> break_off(Duration patience);
  /// Resets the connection now, and drops its input. From here on it behaves as if the peer had.
  void abort();
  /// Whether the peer has closed or half-closed, though what it sent before may still be unread.
  [[nodiscard]] bool is_closing() const;
  /// This end of a connection to an application. Only the first call asks the kernel.
  const Endpoint& own_end();

  /// Adds all that has arrived to `input`. False if the peer has ended the connection.
  bool receive_all();
  /// Gives away all but its transport, for resume() in another process. False if its TLS cannot go on there.
  [[nodiscard]] bool park(parked::Stream& state);
  void resume(const parked::Stream& state);

  /// Transport describes these.
  void rank(Poller::Rank rank) { transport_->rank(rank); }
  bool must_give_way(Duration worked = {}) { return transport_->must_give_way(worked); }
  void reset_on_close(bool reset) { transport_->reset_on_close(reset); }
  void acknowledge_now() { transport_->acknowledge_now(); }
  void defer_accept() { transport_->defer_accept(); }
  void accept() { transport_->accept(); }
  [[nodiscard]] bool read_urgent_byte() const { return transport_->read_urgent_byte(); }
  void urge_next_write() { transport_->urge_next_write(); }
  void narrow() { transport_->narrow(); }
  [[nodiscard]] bool was_reset() const { return transport_->was_reset(); }
  [[nodiscard]] bool was_ended_by_peer() const { return transport_->was_ended_by_peer(); }
  [[nodiscard]] bool is_acknowledged() const { return unacknowledged_bytes() == 0; }
  [[nodiscard]] size_t unacknowledged_bytes() const { return transport_->unacknowledged_bytes(); }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const { return transport_->acknowledged_bytes(); }
  [[nodiscard]] size_t held_bytes() const { return transport_->held_bytes(); }
  [[nodiscard]] std::uint32_t site() const { return transport_->site(); }
  [[nodiscard]] int socket() const { return transport_->socket(); }
  [[nodiscard]] Duration round_trip() const { return transport_->round_trip(); }
  [[nodiscard]] detour::Pipe* pipe() const { return transport_->pipe(); }
  [[nodiscard]] bool translates_to_http2() const { return transport_->translates_to_http2(); }
  [[nodiscard]] bool refused_request() const { return transport_->refused_request(); }
  [[nodiscard]] bool exceeded_head_limit() const { return transport_->exceeded_head_limit(); }
  void hold_request() { transport_->hold_request(); }
  void release_request() { transport_->release_request(); }
  [[nodiscard]] bool wants_no_more() const { return transport_->wants_no_more(); }
  void ask_to_confirm_again() { transport_->ask_to_confirm_again(); }
  void ask_to_confirm_head() { transport_->ask_to_confirm_head(); }
  [[nodiscard]] bool confirmed_head() const { return transport_->confirmed_head(); }
  [[nodiscard]] std::optional<bool> confirmed_request() const { return transport_->confirmed_request(); }
  void set_trailers(const std::vector<Field>& trailers) { transport_->set_trailers(trailers); }
  std::vector<Field> take_trailers() { return transport_->take_trailers(); }
  bool withdraw_request() { return transport_->withdraw_request(); }

  [[nodiscard]] bool uses_tls() const { return tls_ != nullptr; }
  /// Null unless the peer is a client that has shown a certificate.
  [[nodiscard]] const CertifiedClient* certified_client() const;
  /// What its client named in the handshake, if anything.
  [[nodiscard]] std::string_view server_name() const;
  /// The Ja4 of a client's hello. Empty without TLS.
  [[nodiscard]] std::string_view fingerprint() const;
  /// Whether its handshake in this process has chosen that.
  [[nodiscard]] bool speaks_http2() const;
  /// Whether its TLS keys have been used so much that it should end when it can.
  [[nodiscard]] bool is_worn() const;

  InputBuffer input;

 private:
  /// What few clients' streams ever need.
  struct Rare {
    std::optional<Endpoint> own_end;
    bool is_aborted = false;
    std::optional<std::uint64_t> taken_bytes;  // by the peer, at the last look
    Instant last_taken;
  };

  Rare& rare();
  Instant last_taken();
  [[nodiscard]] Fiber& fiber() const { return *transport_->fiber(); }

  std::unique_ptr<Transport> transport_;
  std::unique_ptr<TlsLayer> tls_;
  std::unique_ptr<Rare> rare_;
  ReadPace* pace_ = nullptr;
};

}  // namespace seawall::proxy

// A TCP connection, with or without TLS, or a detour's pipe, as a fiber sees it. An idle one holds no buffer.
#pragma once

#include <openssl/bio.h>

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/address.hpp"
#include "base/unique_fd.hpp"
#include "proxy/io/poller.hpp"
#include "proxy/io/task.hpp"
#include "proxy/io/tls.hpp"

namespace seawall::detour {
class Pipe;
}

namespace seawall::proxy {

enum class Io : std::uint8_t {
  done,
  blocked,  ///< Nothing can be done now. From a Task: its deadline passed.
  closed,   ///< The peer has finished sending.
  failed,
};

/// Bytes that were received and not yet parsed.
class InputBuffer {
 public:
  [[nodiscard]] std::string_view view() const { return std::string_view(bytes_).substr(start_); }
  [[nodiscard]] bool empty() const { return start_ == bytes_.size(); }
  void append(std::string_view bytes);
  void consume(size_t count);

 private:
  std::string bytes_;
  size_t start_ = 0;
};

class Stream final : Poller::Listener {
 public:
  /// Takes a non-blocking socket. With `tls`, call handshake() first.
  Stream(Poller& poller, UniqueFd socket, TlsSession tls);
  Stream(Poller& poller, std::unique_ptr<detour::Pipe> pipe);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  /// Events wake this fiber, and the Tasks below sleep on it. Null while the stream rests in a pool.
  void attach(Fiber* fiber) { fiber_ = fiber; }
  /// A handshake's rank lasts until its costly part is done, which is the first reply.
  void rank(Poller::Rank rank);
  /// Whether its handshake failed because it had waited too long for its turn.
  [[nodiscard]] bool was_overdue() const { return was_overdue_; }

  /// Waits for TCP to connect, and then for TLS.
  Task<Io> handshake(Instant deadline);

  /// Adds what has arrived, up to 16 KiB, to `input`.
  Io try_receive();
  Task<Io> receive(Instant deadline);
  /// Call between reads, so that a fast peer cannot keep the worker from its other connections. If it is
  /// true, wait: the fiber is woken in a later turn. `worked` is the time that decoding has just taken.
  bool must_give_way(Duration worked = {});
  /// Removes what was sent from the front of `bytes`. After `blocked`, offer the same bytes again.
  Io try_send(std::string_view& bytes);
  /// Gives up if the peer takes nothing for as long as `patience`. `meanwhile` is called before each wait,
  /// and renews the patience by returning true.
  Task<Io> send(std::string_view bytes, Duration patience, const std::function<bool()>* meanwhile = nullptr);

  /// Waits until the peer's TCP has confirmed all. False if it takes nothing for as long as `patience`.
  Task<bool> await_delivery(Duration patience);

  /// Asks the kernel, not the last events, whether the peer has neither closed nor sent anything.
  bool is_quiet();
  [[nodiscard]] bool was_reset() const;
  /// Whether the peer has closed or half-closed, though what it sent before may still be unread.
  [[nodiscard]] bool is_closing() const;
  /// Whether the peer's TCP has confirmed all that was sent.
  [[nodiscard]] bool is_acknowledged() const { return unacknowledged_bytes() == 0; }
  [[nodiscard]] size_t unacknowledged_bytes() const;
  /// For a peer that holds its next small write back until its last is acknowledged.
  void acknowledge_now();
  /// Whether a read or write has met the peer's close or reset, as against a failure of the way to it.
  [[nodiscard]] bool was_ended_by_peer() const { return at_end_ || was_reset_by_peer_; }
  /// As the kernel has measured it.
  [[nodiscard]] Duration round_trip() const;
  /// This end of a TCP connection. Only the first call asks the kernel.
  const Endpoint& own_end();
  /// Tells the peer that what it has been sent is complete.
  void finish_sending();
  /// While this is on, closing resets the connection, even if the cause is the death of this process.
  void reset_on_close(bool reset);
  [[nodiscard]] bool resets_on_close() const { return resets_on_close_; }
  /// Resets a TCP connection now. From here on it behaves as if the peer had.
  void abort();

  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] SSL* tls() const { return tls_.get(); }
  /// Null for a TCP connection.
  [[nodiscard]] detour::Pipe* pipe() const { return pipe_.get(); }

  InputBuffer input;

 private:
  static const BIO_METHOD* bio_method();

  void on_ready(std::uint32_t events) override;
  void on_overdue() override;
  Io read_socket(char* into, size_t room, size_t& count);
  Io write_socket(const char* bytes, size_t size, size_t& count);
  Io read_pipe(char* into, size_t room, size_t& count);
  Io write_pipe(std::string_view bytes, size_t& count);
  SSL* tls_for_io();
  [[nodiscard]] bool has_closing_alert() const;
  Io tls_failure(int result);

  Poller& poller_;
  Fiber* fiber_ = nullptr;
  TlsSession tls_;
  std::unique_ptr<detour::Pipe> pipe_;
  UniqueFd socket_;
  std::optional<Endpoint> own_end_;
  std::uint64_t written_bytes_ = 0;
  std::optional<std::uint64_t> taken_bytes_;  // by the peer, when send() last had to wait
  Instant last_taken_;
  int reads_in_a_row_ = 0;
  bool readable_ = false;
  bool writable_ = false;
  bool closing_ = false;  // a FIN or an error may be waiting behind the data
  bool at_end_ = false;
  bool reset_seen_ = false;
  bool was_reset_by_peer_ = false;
  bool failed_ = false;
  bool ranks_as_handshake_ = false;
  bool was_overdue_ = false;
  bool owes_ticket_ = false;
  bool is_aborted_ = false;
  bool resets_on_close_ = false;
};

}  // namespace seawall::proxy

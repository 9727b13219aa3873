// What carries a Stream's bytes: a socket of the kernel, a detour's pipe, or anything else that delivers them
// in order. No call waits. A transport wakes its fiber whenever a blocked call may be worth another try.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "proxy/http/message.hpp"
#include "proxy/io/poller.hpp"
#include "proxy/io/task.hpp"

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

/// What one read takes at most: two full TLS records.
constexpr size_t kReadBytes = 33 << 10;

/// Destroying it closes the connection. What was written is still delivered, unless reset_on_close() is on.
class Transport : protected Poller::Listener {
 public:
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  virtual ~Transport() = default;

  /// Null while nobody waits, as when the connection rests in a pool.
  void attach(Fiber* fiber) { fiber_ = fiber; }
  [[nodiscard]] Fiber* fiber() const { return fiber_; }
  /// Makes it a part of `whole`, whose rank and fiber then apply to its events.
  void belong_to(Transport& whole) { whole_ = &whole; }
  /// A handshake's rank lasts until its costly part is done, which is the first write.
  void rank(Poller::Rank rank) { poller_.rank(*this, rank); }
  /// Whether its handshake is still queued.
  [[nodiscard]] bool awaits_turn() const { return ranks_as_handshake() && is_queued(); }

  /// `blocked` while the connection is being opened.
  [[nodiscard]] virtual Io connected() const { return Io::done; }
  /// Both set `count`, which is above 0 exactly if they are `done`. A read that will find nothing is cheap.
  virtual Io read(std::span<char> into, size_t& count) = 0;
  virtual Io write(std::string_view bytes, size_t& count) = 0;
  /// Removes what was written from the front of `bytes`.
  Io write_all(std::string_view& bytes);
  /// How many bytes of all calls of write_all() the peer has confirmed.
  [[nodiscard]] std::uint64_t acknowledged_bytes() const { return written_bytes_ - unacknowledged_bytes(); }
  /// Tells the peer that nothing more will be written.
  virtual void shutdown() = 0;
  /// While this is on, closing resets the connection, even if the cause is the death of this process.
  virtual void reset_on_close(bool reset) = 0;
  /// Resets the connection now. From here on it behaves as if the peer had.
  virtual void abort() = 0;
  /// For a peer that holds its next small write back until its last is acknowledged.
  virtual void acknowledge_now() {}
  /// From the first of these to the second, nothing that a new client sends is acknowledged, or can be read.
  virtual void defer_accept() {}
  virtual void accept() {}
  /// Whether the last read began with TCP's urgent byte, which is read in line.
  [[nodiscard]] virtual bool read_urgent_byte() const { return false; }
  /// Makes the last byte of the next write an urgent one.
  virtual void urge_next_write() {}
  /// Keeps its buffers small from now on.
  virtual void narrow() {}

  /// Makes the next read look, though no event has announced anything.
  virtual void expect_input() {}
  /// Call between reads, so that a fast peer cannot keep the process from its other connections. If it is
  /// true, wait: the fiber is woken in a later turn. `worked` is the time that decoding has just taken.
  bool must_give_way(Duration worked = {});

  [[nodiscard]] virtual bool was_reset() const = 0;
  /// Whether the peer has closed or half-closed, though what it sent before may still be unread.
  [[nodiscard]] virtual bool is_closing() const = 0;
  /// Whether a read or write has met the peer's close or reset, as against a failure of the way to it.
  [[nodiscard]] virtual bool was_ended_by_peer() const { return false; }
  /// What was written, and the peer's TCP has yet to confirm.
  [[nodiscard]] virtual size_t unacknowledged_bytes() const = 0;
  /// The memory that its buffers take now, in both directions.
  [[nodiscard]] virtual size_t held_bytes() const { return 0; }
  [[nodiscard]] virtual Duration round_trip() const = 0;
  /// The id of the node that carried a client's handshake, or 0.
  [[nodiscard]] virtual std::uint32_t site() const { return 0; }
  /// -1 unless it is one socket of the kernel for all its life.
  [[nodiscard]] virtual int socket() const { return -1; }
  /// Null for a TCP connection.
  [[nodiscard]] virtual detour::Pipe* pipe() const { return nullptr; }
  /// Whether the peer speaks HTTP/2, though this is written and read as HTTP/1.1.
  [[nodiscard]] virtual bool translates_to_http2() const { return false; }
  /// Whether the last request was turned back before such a peer had its head.
  [[nodiscard]] virtual bool refused_request() const { return false; }
  /// Whether that head was over the limit in the peer's settings.
  [[nodiscard]] virtual bool exceeded_head_limit() const { return false; }
  /// From the first of these to the second, such a peer gets only enough of the next request to know that it
  /// comes. If the peer turns it away meanwhile, it is refused, and the rest never leaves.
  virtual void hold_request() {}
  virtual void release_request() {}
  /// Whether such a peer has ended its answer, and then said that it wants no more of the request.
  [[nodiscard]] virtual bool wants_no_more() const { return false; }
  /// Between requests. Makes confirmed_request() false until the peer has shown that it is still there.
  virtual void ask_to_confirm_again() {}
  /// Asks such a peer to confirm the head of the request that is written next, ahead of its body.
  virtual void ask_to_confirm_head() {}
  [[nodiscard]] virtual bool confirmed_head() const { return false; }
  /// Whether the peer has said that the application has read all of it. Nothing from one that never says so.
  [[nodiscard]] virtual std::optional<bool> confirmed_request() const { return std::nullopt; }
  /// HTTP/1.1 has no room for trailers behind a stated length, so they go beside its bytes where they can.
  /// Set them before the body's last byte is written, and take them once it has been read.
  virtual void set_trailers(const std::vector<Field>& /*trailers*/) {}
  virtual std::vector<Field> take_trailers() { return {}; }
  /// Ends any open request to such a peer. False if only closing the connection can do that.
  virtual bool withdraw_request() { return false; }

 protected:
  explicit Transport(Poller& poller) : poller_(poller) {}

  /// Call it last, since the fiber may destroy this transport.
  void wake();
  /// A transport that belongs to this one has had an event.
  virtual void on_part_ready() { poller_.enqueue(*this); }

  Poller& poller_;

 private:
  void on_ready(std::uint32_t /*events*/) override { wake(); }

  Fiber* fiber_ = nullptr;
  Transport* whole_ = nullptr;
  std::uint64_t written_bytes_ = 0;
  int reads_in_a_row_ = 0;
};

}  // namespace seawall::proxy

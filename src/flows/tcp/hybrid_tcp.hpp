// A gateway's TCP. A connection lives on the fast path, as a few hundred bytes, and has a socket of the
// kernel only from a gap in the segments or a bulk transfer until it has rested for a while.
// journal/decisions/flows/tcp-in-user-space.md has the measurements.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <boost/intrusive/list.hpp>
#include <functional>

#include "flows/tcp/connection.hpp"
#include "flows/tcp/kernel_tcp.hpp"

namespace seawall::flows {

class HybridTcp {
 public:
  /// Gets each packet for a client, parsed and as bytes.
  using Output = std::function<void(const packet::TcpPacket& segment, ByteView ip, Instant now)>;

  /// No more than `max_sockets` connections have a socket at a time.
  HybridTcp(size_t max_sockets, Output output);
  ~HybridTcp();

  /// Reset any older connection on these ports first.
  std::unique_ptr<TcpConnection> open(const TcpState& state, Instant now);
  /// The same for what park() gave another process.
  std::unique_ptr<TcpConnection> resume(const TcpState& state, ByteView unacknowledged, Instant now);
  /// Lets go of a connection without a word to its client. Its user must have read all. Nothing if it is
  /// closing, or the kernel is busy with it.
  std::optional<TcpState> park(const packet::Flow& flow, std::string& unacknowledged, Instant now);
  /// See KernelTcp::is_busy().
  [[nodiscard]] bool kernel_is_busy_with(const packet::Flow& flow) const;

  /// Lets the cache misses of a coming receive() overlap with the caller's own.
  void prefetch(const packet::Flow& flow) const { connections_.prefetch(flow); }
  void receive(const packet::TcpPacket& segment, ByteView ip, Instant now);
  /// A "too big" error about one of that flow's packets.
  void receive_too_big(const packet::Flow& flow, ByteView ip, Instant now);
  /// Halves the wait before the next retransmission. `acknowledged` is the number that the client expects.
  void nudge(const packet::Flow& flow, std::uint32_t acknowledged);
  /// See FastPath::retransmit_all(). It also does that for the kernel, which would repeat only the oldest
  /// segment.
  void retransmit_all(const packet::Flow& flow, Instant now);
  /// Keeps a connection whose client has closed its window, and fallen silent, from being given up.
  void repeat_closed_window(const packet::Flow& flow, std::uint32_t received, std::uint32_t acknowledged);
  /// Ends the connection as if its client had reset it, if `received` is the number that we expect.
  void end(const packet::Flow& flow, std::uint32_t received, Instant now);
  /// Sends on what the kernel has to say. Call it when kernel_fd() is readable.
  void pump(Instant now);
  [[nodiscard]] int kernel_fd() const { return kernel_.fd(); }
  /// Its period is the longest that an acknowledgement waits.
  void tick(Instant now);

  [[nodiscard]] size_t sockets() const { return sockets_; }
  [[nodiscard]] std::uint64_t handovers() const { return handovers_; }

 private:
  friend TcpConnection;
  using List = boost::intrusive::list<
      TcpConnection, boost::intrusive::member_hook<TcpConnection, TcpConnection::Hook, &TcpConnection::hook_>,
      boost::intrusive::constant_time_size<false>>;
  /// Hashes and compares connections by their flows, so that the table needs no copy of those.
  struct ByFlow {
    using is_transparent = void;
    static packet::Flow of(const packet::Flow& flow) { return flow; }
    static packet::Flow of(const TcpConnection* connection) { return connection->fast_.flow(); }
    size_t operator()(const auto& one) const { return absl::Hash<packet::Flow>()(of(one)); }
    bool operator()(const auto& one, const auto& other) const { return of(one) == of(other); }
  };

  /// A connection as it went to the kernel with its FIN sent. Such a socket does not give its bytes back.
  struct LastWords {
    FastPath fast;
    Instant until;
  };
  struct Deferred {
    std::vector<Bytes> packets;
    size_t bytes = 0;
  };

  void defer(const packet::Flow& flow, ByteView ip);
  void receive_deferred(const packet::Flow& flow, Instant now);
  void receive_after_close(const packet::TcpPacket& segment, ByteView ip, Instant now);
  void receive_on_fast_path(TcpConnection& connection, const packet::TcpPacket& segment, Instant now);
  size_t send(TcpConnection& connection, ByteView bytes, Instant now);
  void acknowledge(TcpConnection& connection, Instant now);
  void finish(TcpConnection& connection, Instant now);
  void close(TcpConnection& connection);
  void leave_to_kernel(FastPath& fast, Instant now);
  void detach(TcpConnection& connection);
  void hand_over(TcpConnection& connection, Instant now);
  UniqueFd make_socket(FastPath& fast, Instant now);
  void take_back(TcpConnection& connection, Instant now);
  void watch(TcpConnection& connection);
  void note_heard(TcpConnection& connection, Instant now);
  auto output_at(Instant now);

  KernelTcp kernel_;
  size_t max_sockets_;
  Output output_;
  absl::flat_hash_set<TcpConnection*, ByFlow, ByFlow> connections_;
  absl::flat_hash_map<packet::Flow, FastPath> closing_;  // those that their users have closed
  absl::flat_hash_map<packet::Flow, LastWords> last_words_;
  absl::flat_hash_map<packet::Flow, Deferred> deferred_;
  List unsettled_;  // on the fast path: they owe or await an acknowledgement, or want a socket
  List in_kernel_;  // by when they were last heard
  size_t sockets_ = 0;
  Instant last_tick_;
  std::uint64_t handovers_ = 0;
};

}  // namespace seawall::flows

// Admission in a shard's process. It decides from memory that it shares with the other shards and the
// supervisor. While it is busy the supervisor wakes it each tick, and it replies with a summary.
#pragma once

#include "admission/cap/permit.hpp"
#include "admission/cap/unread_file.hpp"
#include "admission/timed_shard.hpp"
#include "ipc/bulletin.hpp"
#include "ipc/channel.hpp"
#include "ipc/shared_memory.hpp"

namespace seawall::node {
class ShardNode;
}

namespace seawall::admission {

/// Begins each message to the supervisor.
struct Note {
  enum class Kind : std::uint8_t {
    summary,  ///< An encoded Summary follows, unless the shard has gone idle.
    silence,  ///< See Permit::report_silence().
    settled,  ///< The permit of a silence with an `own_end`.
    lost,     ///< The request's connection is gone. The supervisor says when to release its permit.
    spare,    ///< An Instant and connections' numbers follow. They are not to be evicted before then.
    filling,  ///< A service's number follows. A passthrough connection has taken its last place here.
  };

  Kind kind = Kind::summary;
  std::uint64_t permit = 0;
  Endpoint application;
  std::optional<Endpoint> own_end;
};

/// A message from the supervisor.
struct Order {
  enum class Kind : std::uint8_t { tick, evict, evict_in_a_hurry, release };

  Kind kind = Kind::tick;
  std::uint64_t number = 0;  ///< Of a connection or a permit.
};

class ShardEnd {
 public:
  /// It should close that connection as soon as that loses no request.
  using OnEviction = std::function<void(std::uint64_t connection, bool must_hurry)>;

  ShardEnd(node::ShardNode& node, OnEviction on_eviction);
  /// It must outlive its permits. Those of lost requests stay counted, as after a crash.
  ~ShardEnd() { is_ending_ = true; }

  /// For Request::service. Any name has one, and no reload changes it.
  size_t number_of(std::string_view service) { return counts_.number_of(service); }

  [[nodiscard]] SourceId source_for(const IpAddress& client, Instant now) const {
    return shard_.source_for(client, now);
  }
  /// Whether a client that has finished its TCP handshake may have a socket.
  bool admit_connection(const IpAddress& client, bool exempt);
  /// Whether the gateway is below `max_connections`.
  [[nodiscard]] bool has_room() const;
  /// Whether sockets or flow entries are so short that this client, which holds many, gets no more.
  [[nodiscard]] bool must_leave_room(const IpAddress& client) const;
  /// How long handshakes are waiting. No pause may be in it.
  void note_handshake_lag(Duration lag) { shard().note_handshake_lag(lag); }
  /// Number connections upward.
  void on_opened(std::uint64_t connection, const IpAddress& client, bool can_evict = true) {
    shard().open(connection, client, Clock::now(), can_evict);
  }
  void on_closed(std::uint64_t connection) { shard().close(connection); }
  void spare(std::span<const std::uint64_t> connections, Instant until);
  /// A passthrough connection has been given a place.
  void on_link_admitted(size_t service);

  /// With the latest allowance. Call it afresh to screen a request or ask for a permit.
  TimedShard& shard() {
    if (!is_busy_) wake();
    return shard_;
  }

 private:
  friend class Permit;

  ShardEnd(node::ShardNode& node, OnEviction on_eviction, std::vector<UniqueFd> memory);

  void wake();
  void receive(const ipc::Message& message);
  std::optional<Summary> take_up_allowance(Instant now);
  void tick();
  void send_summary(const std::optional<Summary>& summary);
  void send(const Note& note);
  void record_unread(int change) { recorded_unread_.store(unread_ += change, std::memory_order_release); }
  void settle_continued(Instant now);

  node::ShardNode& node_;
  ShardIndex index_;
  OnEviction on_eviction_;
  ipc::SharedMemory counts_memory_;
  ipc::SharedMemory histories_memory_;
  ipc::SharedMemory allowance_memory_;
  ipc::SharedMemory unread_memory_;
  Counts& counts_;
  std::atomic<std::uint32_t>& recorded_unread_;
  ipc::Bulletin allowances_{allowance_memory_.bytes()};
  TimedShard shard_;
  bool is_busy_ = false;
  bool is_ending_ = false;
  std::uint32_t unread_ = 0;
  std::uint64_t last_number_ = 0;
  std::deque<std::pair<Instant, Permit*>> continued_;  // null for one that has been settled since
  Timer next_continued_;
  std::map<std::uint64_t, Permit> lost_;
};

}  // namespace seawall::admission

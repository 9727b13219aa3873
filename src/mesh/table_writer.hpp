// Derives every lane's keys from the sessions' secrets, and writes the tables of peer_table.hpp.
//
// A channel's secret depends on both lanes and both generations. So a restarted lane may count from zero
// again, and can open nothing that was sealed for its predecessor.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "mesh/peer_table.hpp"

namespace seawall::mesh {

struct LaneStart {
  Address address;
  std::uint32_t generation = 1;

  auto operator<=>(const LaneStart&) const = default;
};

/// The same in either order.
Secret derive_channel_secret(const Secret& session_secret, LaneStart one, LaneStart other);

/// What one start of a lane reads. Never give it to two: they would seal with the same nonces.
struct LaneTables {
  UniqueFd peers;
  UniqueFd keys;
};

class TableWriter {
 public:
  TableWriter(const Peer& self, std::uint64_t hash_seed);

  /// Closes the lane first if it is open.
  LaneTables open_lane(LaneId lane);
  void close_lane(LaneId lane);
  /// Of our own lanes, by LaneId.
  [[nodiscard]] const std::vector<std::uint32_t>& generations() const { return generations_; }

  /// Replaces any other with this peer, and is seen from the next publish(). False if there is no room.
  bool add_session(NodeId peer, SessionId session, const Secret& secret);
  void remove_session(NodeId peer);
  void publish(const Peer& peer, const Route& route);
  /// Takes the peer's generations. Any that has not risen is ignored, so no secret comes back into use.
  void set_generations(NodeId peer, std::span<const std::uint32_t> generations);

 private:
  struct Entry {
    size_t slot = 0;
    Secret secret{};
    std::vector<std::uint32_t> generations{1};
    SessionRecord record;
    std::uint64_t published_keys_version = 0;
  };

  void write_key(KeyTable& keys, NodeId peer, const Entry& entry, size_t lane) const;
  void store(Entry& entry);

  ipc::SharedMemory memory_;
  PeerTable& table_;
  std::map<LaneId, ipc::SharedMemory> keys_;  // of the open lanes
  std::vector<std::uint32_t> generations_;
  absl::flat_hash_map<NodeId, Entry> entries_;
  std::vector<size_t> free_slots_;
  std::uint64_t last_serial_ = 0;
};

}  // namespace seawall::mesh

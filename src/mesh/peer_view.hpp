// One lane's copy of its node's sessions, read from the tables of peer_table.hpp, with a channel to each lane
// that it has talked to.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "mesh/channel.hpp"
#include "mesh/table_writer.hpp"

namespace seawall::mesh {

class PeerView {
 public:
  /// One start of another lane.
  struct alignas(64) Remote {
    // What each lookup reads comes first.
    std::uint64_t record_version = 0;
    std::unique_ptr<Channel> channel;  ///< From its first use.
    Peer peer;
    Route route;
    SessionId session;
    // The rest is for the lane's own use.
    bool is_busy = false;
    Instant next_flush = Instant::max();
    Instant alarm = Instant::max();  ///< No later than `next_flush`.
    Secret secret{};
  };

  explicit PeerView(LaneTables tables);

  [[nodiscard]] const PeerTable& node() const { return table_; }
  [[nodiscard]] LaneId lane() const { return keys_.lane; }

  /// Follows new and ended sessions and lanes. It costs one load if there are none.
  void refresh() {
    if (table_.version.load(std::memory_order_acquire) != version_) read_tables();
  }
  /// The lanes that have begun since the last call.
  std::vector<Address> take_new() { return std::exchange(new_, {}); }
  [[nodiscard]] bool has_new() const { return !new_.empty(); }
  /// Frees those that have ended. Until then, pointers to them stay good.
  void free_ended() { ended_.clear(); }

  /// With the latest word on its path. Null unless the lane is open.
  Remote* find(Address address);
  Remote* find(SessionId session, LaneId lane);
  Channel& channel(Remote& remote) const;
  [[nodiscard]] std::vector<NodeId> nodes() const;

 private:
  struct Slot {
    absl::InlinedVector<std::unique_ptr<Remote>, 8> lanes;
    SessionRecord record;
    std::uint64_t keys_version = 0;
  };

  void read_tables();
  /// These two return false if they met the writer, and must be tried again.
  bool read_slot(size_t index);
  bool read_keys(size_t index);
  void clear(size_t index);
  Remote* find_in(size_t index, LaneId lane);

  ipc::SharedMemory table_memory_;
  ipc::SharedMemory key_memory_;
  const PeerTable& table_;
  const KeyTable& keys_;
  std::uint64_t version_ = 0;
  std::vector<Slot> slots_;
  absl::flat_hash_map<NodeId, size_t> by_node_;
  absl::flat_hash_map<SessionId, size_t> by_session_;
  std::vector<Address> new_;
  std::vector<std::unique_ptr<Remote>> ended_;
};

}  // namespace seawall::mesh

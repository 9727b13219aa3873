// What a node's main lane tells its other lanes, through memory that they can only read. So a lane follows
// hundreds of peers without a ping or a wake-up of its own.
#pragma once

#include "base/address.hpp"
#include "ipc/shared_memory.hpp"
#include "mesh/cipher.hpp"
#include "mesh/mesh.hpp"
#include "mesh/seqlock.hpp"

namespace seawall::mesh {

using SessionId = Tagged<struct SessionIdTag, std::uint32_t>;

/// The relay that a packet goes through, or kDirect.
using Via = NodeId;
constexpr Via kDirect{};

/// How a packet goes, or how it came.
struct Route {
  Endpoint endpoint;
  Via via;
};

constexpr size_t kMaxSessions = 8192;
constexpr size_t kMaxLanes = 256;

/// A lane's generation is odd while it is open. The main lane's is always 1.
constexpr bool is_open(std::uint32_t generation) {
  return generation % 2 == 1;
}

struct SessionRecord {
  std::uint64_t serial = 0;  ///< Never used twice in a run. Zero in a free slot.
  std::uint64_t keys_version = 0;
  SessionId session;
  std::uint32_t lane_count = 0;  ///< No higher lane of the peer has keys.
  Route route;
  Peer peer;
};

/// One for the node. Its lanes have a session with each other, which is here too.
struct PeerTable {
  NodeId self;
  config::Role role;
  RunId run;
  std::uint64_t hash_seed;
  std::atomic<std::uint32_t> slot_count;
  /// Rises after a session or a key has changed, but not when only a path has.
  std::atomic<std::uint64_t> version;
  alignas(64) std::array<Seqlock<SessionRecord>, kMaxSessions> slots;
};

struct KeyRecord {
  std::uint64_t serial = 0;      ///< The session's.
  std::uint64_t generation = 0;  ///< The other lane's.
  Secret secret{};
};

/// One for each start of a lane, with only the secrets of that lane's own channels.
struct KeyTable {
  LaneId lane;
  std::array<std::array<Seqlock<KeyRecord>, kMaxSessions>, kMaxLanes> by_lane_and_slot;
};

template <class Table>
Table& table_in(const ipc::SharedMemory& memory) {
  return *reinterpret_cast<Table*>(memory.bytes().data());
}

}  // namespace seawall::mesh

// How nodes talk to each other: sealed UDP on one port, for tunnels and control alike.
//
// Sites hold a session with every gateway and controller, and those hold one with each other. A mutual-TLS
// handshake opens a session and yields its keys. When the direct path fails, in one direction or both, a
// session goes on through another gateway or controller, still sealed end to end.
//
// A node has lanes: its main thread, and the other threads and processes that send and receive for it. All
// share the node's sessions and port, and each pair of lanes has keys, counters and streams of its own.
#pragma once

#include <functional>
#include <vector>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "config/mesh_config.hpp"
#include "mesh/topic.hpp"

namespace seawall::mesh {

using config::NodeId;

/// The largest datagram that fits a 1,500-byte backhaul, also when it is relayed.
constexpr size_t kMaxDatagramBytes = 1400;
constexpr size_t kMaxMessageBytes = size_t{64} << 20;

/// One start of a node's process: random, and new after every restart.
using RunId = Tagged<struct RunIdTag, std::uint64_t>;

/// While a site restarts, a second process carries its traffic. It has the site's certificate, and is a peer
/// of its own under an id that no member has, since those are odd.
constexpr NodeId standby_of(NodeId site) {
  return {site.value & ~1U};
}
/// The member that a peer is, or stands in for.
constexpr NodeId principal_of(NodeId peer) {
  return {peer.value | 1U};
}

using LaneId = Tagged<struct LaneIdTag, std::uint8_t>;
constexpr LaneId kMainLane{0};
constexpr LaneId kVoterLane{1};
/// Those that carry clients' packets: a gateway's shards, or a site's forwarding threads.
constexpr size_t kMaxPacketLanes = 254;
constexpr LaneId packet_lane(size_t index) {
  return {static_cast<std::uint8_t>(index + 2)};
}
constexpr bool is_packet_lane(LaneId lane) {
  return lane >= packet_lane(0);
}
constexpr size_t packet_lane_index(LaneId lane) {
  return lane.value - packet_lane(0).value;
}

/// One lane of one node, which may be our own.
struct Address {
  NodeId node;
  LaneId lane;

  constexpr Address() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a node stands for its main lane.
  constexpr Address(NodeId node_id, LaneId lane_id = kMainLane) : node(node_id), lane(lane_id) {}

  [[nodiscard]] constexpr std::uint64_t number() const {
    return std::uint64_t{lane.value} << 32 | node.value;
  }
  static constexpr Address from_number(std::uint64_t number) {
    return {NodeId{static_cast<std::uint32_t>(number)}, LaneId{static_cast<std::uint8_t>(number >> 32)}};
  }
  constexpr auto operator<=>(const Address&) const = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, Address address) {
    return Hash::combine(std::move(hash), address.number());
  }
};

/// A lane of another node. All but `lane` and `generation` describe the node.
struct Peer {
  NodeId id;
  config::Role role = config::Role::site;  ///< From its certificate. Check it before obeying a message.
  RunId run;
  bool reachable = false;  ///< It was heard within the last second, and it hears us.
  bool relayed = false;
  Instant last_heard;
  Duration round_trip{};
  double loss = 0;                 ///< Of what we send to it.
  std::uint64_t capabilities = 0;  ///< Those of wire::Dialect that both ends have.
  std::uint16_t format = 0;        ///< The newest that both ends speak.
  std::uint8_t packet_lanes = 0;   ///< Fixed for its run, and zero until it has told us.
  LaneId lane;
  std::uint32_t generation = 0;  ///< Rises with each start of the lane, within the node's run.

  [[nodiscard]] Address address() const { return {id, lane}; }
};

/// One lane's view. Use it from the event loop's thread only. A send never calls a handler before it returns.
class Mesh {
 public:
  using Handler = std::function<void(const Peer& from, ByteView payload)>;
  using SessionHandler = std::function<void(const Peer& peer)>;

  virtual ~Mesh() = default;

  [[nodiscard]] virtual NodeId self() const = 0;
  [[nodiscard]] virtual RunId run() const = 0;
  [[nodiscard]] virtual LaneId lane() const = 0;
  /// The same at every node of a mesh, and unknown outside it.
  [[nodiscard]] virtual std::uint64_t hash_seed() const = 0;

  /// Null while there is no session. The pointer is good until control returns to the loop.
  [[nodiscard]] virtual const Peer* find_peer(NodeId id) const = 0;
  /// Likewise null while that lane is not open. It also finds our own node's lanes.
  [[nodiscard]] virtual const Peer* find_lane(Address address) const = 0;
  /// Those of one role with a session, reachable or not.
  [[nodiscard]] virtual std::vector<Peer> peers(config::Role role) const = 0;

  /// May be lost or overtaken, and is never delivered twice. Sends of one turn of the loop leave together.
  /// One over kMaxDatagramBytes goes as a message.
  virtual void send_datagram(Address to, Topic topic, ByteView payload) = 0;

  /// Arrives once, and in order among messages of its topic, unless the session or a lane ends first. It
  /// keeps flowing through 50% loss. It is dropped unless find_lane() knows the address. One over
  /// kMaxMessageBytes ends the session.
  virtual void send_message(Address to, Topic topic, ByteView payload) = 0;
  /// Bytes of messages that the peer has not confirmed. A session ends if this passes 256 MiB.
  [[nodiscard]] virtual size_t backlog_bytes(Address to, Topic topic) const = 0;

  /// For how long packets have been arriving faster than this node reads them.
  [[nodiscard]] virtual Duration input_lag(Instant /*now*/) const { return {}; }

  /// A topic has one handler, for its datagrams and its messages.
  virtual void on_receive(Topic topic, Handler handler) = 0;

  /// Called at both ends of each new session, before anything is delivered on it. Messages of an earlier
  /// session may have been lost, so this is the moment to send state afresh. A session ends when its peer
  /// restarts or has been silent for 10 s.
  virtual void on_session(SessionHandler handler) = 0;
  /// The same for each lane, of any node or our own: called when it opens or restarts, and on a new session.
  virtual void on_lane(SessionHandler handler) = 0;
};

/// Parses a protocol buffer from a payload.
template <class Message>
std::optional<Message> decode(ByteView payload) {
  Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return std::nullopt;
  return message;
}

}  // namespace seawall::mesh

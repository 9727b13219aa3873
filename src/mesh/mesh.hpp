// How nodes talk to each other: sealed UDP on one port, for tunnels and control alike.
//
// Sites hold a session with every gateway and controller, and those hold one with each other. A mutual-TLS
// handshake opens a session and yields its keys. When the direct path fails, in one direction or both, a
// session goes on through another gateway or controller, still sealed end to end.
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
constexpr NodeId understudy_of(NodeId site) {
  return {site.value & ~1U};
}
/// The member that a peer is, or stands in for.
constexpr NodeId principal_of(NodeId peer) {
  return {peer.value | 1U};
}

struct Peer {
  NodeId id;
  config::Role role = config::Role::site;  ///< From its certificate. Check it before obeying a message.
  RunId run;
  bool reachable = false;  ///< It was heard within the last second, and it hears us.
  bool relayed = false;
  Instant last_heard;
  Duration round_trip{};
  double loss = 0;  ///< Of what we send to it.
};

/// Use it from the event loop's thread only. A send never calls a handler before it returns.
class Mesh {
 public:
  using Handler = std::function<void(const Peer& from, ByteView payload)>;
  using SessionHandler = std::function<void(const Peer& peer)>;

  virtual ~Mesh() = default;

  [[nodiscard]] virtual NodeId self() const = 0;
  [[nodiscard]] virtual RunId run() const = 0;

  /// Null while there is no session. The pointer is good until control returns to the loop.
  [[nodiscard]] virtual const Peer* find_peer(NodeId id) const = 0;
  /// Those of one role with a session, reachable or not.
  [[nodiscard]] virtual std::vector<Peer> peers(config::Role role) const = 0;

  /// May be lost or overtaken, and is never delivered twice. Sends of one turn of the loop leave together.
  /// One over kMaxDatagramBytes goes as a message.
  virtual void send_datagram(NodeId to, Topic topic, ByteView payload) = 0;

  /// Arrives once, and in order among messages of its topic, unless the session ends first. It keeps flowing
  /// through 50% loss. Without a session it is dropped. One over kMaxMessageBytes ends the session.
  virtual void send_message(NodeId to, Topic topic, ByteView payload) = 0;
  /// Bytes of messages that the peer has not confirmed. A session ends if this passes 256 MiB.
  [[nodiscard]] virtual size_t backlog_bytes(NodeId to, Topic topic) const = 0;

  /// For how long packets have been arriving faster than this node reads them.
  [[nodiscard]] virtual Duration input_lag(Instant /*now*/) const { return {}; }

  /// A topic has one handler, for its datagrams and its messages.
  virtual void on_receive(Topic topic, Handler handler) = 0;

  /// Called at both ends of each new session, before anything is delivered on it. Messages of an earlier
  /// session may have been lost, so this is the moment to send state afresh. A session ends when its peer
  /// restarts or has been silent for 10 s.
  virtual void on_session(SessionHandler handler) = 0;
};

/// Parses a protocol buffer from a payload.
template <class Message>
std::optional<Message> decode(ByteView payload) {
  Message message;
  if (!message.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return std::nullopt;
  return message;
}

}  // namespace seawall::mesh

// All that is shared with one run of one peer: keys, the path, and a stream of messages for each topic.
#pragma once

#include <map>

#include "mesh/handshake.hpp"
#include "mesh/path_finder.hpp"
#include "mesh/stream.hpp"

namespace seawall::mesh {

using PacketBuffer = std::array<std::uint8_t, wire::kMaxPacketBytes>;

class Session {
 public:
  /// Sends one of the transport's own payloads, a header and a body, along the present path.
  using SendControl = std::function<void(wire::Control, ByteView header, ByteView body)>;

  Session(const Agreement& agreement, Endpoint endpoint, const PathFinder& path);

  [[nodiscard]] SessionId id() const { return id_; }
  [[nodiscard]] const Peer& peer() const { return peer_; }
  [[nodiscard]] const identity::Identity& identity() const { return identity_; }
  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
  [[nodiscard]] const PathFinder& path() const { return path_; }
  /// A site dials from any port, so it is answered wherever its authentic packets come from.
  void follow(const Endpoint& endpoint) { endpoint_ = endpoint; }
  /// The peer broke the format, or has let too much pile up.
  [[nodiscard]] bool is_broken() const { return broken_; }

  ByteView seal(std::uint8_t topic, ByteView header, ByteView body, PacketBuffer& out);
  /// Returns the topic byte and its payload, if the packet is authentic and new.
  std::optional<ByteView> open(ByteView packet, Via via, Instant now, PacketBuffer& out);

  wire::Ping make_ping(Instant now);
  void on_ping(ByteView payload, Instant now);

  /// Holds a tunnel datagram until flush(), so that small ones share a packet. Sends the bundle when it is
  /// full, and several times if the path loses packets.
  void bundle(ByteView datagram, const SendControl& send);
  /// Takes the payload of the packet that was opened last.
  void on_bundle(ByteView payload, const std::function<void(ByteView)>& deliver);
  void queue_message(Topic topic, ByteView message);
  [[nodiscard]] size_t backlog_bytes(Topic topic) const;
  void on_segment(ByteView payload, const std::function<void(Topic, ByteView)>& deliver);
  void on_ack(ByteView payload, Instant now);
  /// Sends the bundle, acks and segments that are due, and returns when more will be.
  std::optional<Instant> flush(Instant now, const SendControl& send);

 private:
  void send_bundle(const SendControl& send);

  SessionId id_;
  identity::Identity identity_;
  Peer peer_;
  Endpoint endpoint_;
  PathFinder path_;
  Cipher sealer_;
  Cipher opener_;
  std::uint64_t next_counter_ = 0;
  ReplayWindow received_;
  std::uint64_t opened_counter_ = 0;
  ReplayWindow bundles_;
  int spare_copies_ = 0;
  std::map<Topic, StreamSender> senders_;
  std::map<Topic, StreamReceiver> receivers_;
  Bytes bundle_;
  bool broken_ = false;
};

}  // namespace seawall::mesh

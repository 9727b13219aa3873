// All that one start of a lane shares with one start of another: keys, counters, and a stream of messages for
// each topic.
#pragma once

#include <map>

#include "mesh/peer_table.hpp"
#include "mesh/replay_window.hpp"
#include "mesh/stream.hpp"

namespace seawall::mesh {

using PacketBuffer = std::array<std::uint8_t, wire::kMaxPacketBytes>;

class Channel {
 public:
  /// Sends one of the transport's own payloads, a header and a body, along the present path.
  using SendControl = std::function<void(wire::Control, ByteView header, ByteView body)>;

  /// Only one channel may ever seal with a secret at each end. `peer` must outlive this.
  Channel(SessionId session, const Secret& secret, Address self, const Peer& peer);

  /// The peer broke the format, or has let too much pile up.
  [[nodiscard]] bool is_broken() const { return broken_; }
  [[nodiscard]] bool is_pacing() const { return is_pacing_; }
  [[nodiscard]] const ReplayWindow& received() const { return received_; }

  ByteView seal(std::uint8_t topic, ByteView header, ByteView body, PacketBuffer& out);
  /// Returns the topic byte and its payload, if the packet is authentic and new.
  std::optional<ByteView> open(ByteView packet, PacketBuffer& out);
  /// Fetches what opening the packet with that counter will read.
  void prefetch_for(std::uint64_t counter) const;

  /// Holds a tunnel datagram until flush(), so that small ones share a packet. Sends the bundle when it is
  /// full, and several times if the path loses packets.
  void bundle(ByteView datagram, const SendControl& send);
  /// Takes the payload of the packet that was opened last.
  void on_bundle(ByteView payload, const std::function<void(ByteView)>& deliver);
  void queue_message(Topic topic, ByteView message);
  [[nodiscard]] size_t backlog_bytes(Topic topic) const;
  void on_segment(ByteView payload, Instant now, const std::function<void(Topic, ByteView)>& deliver);
  void on_ack(ByteView payload, Instant now);
  /// Sends the bundle, acks and segments that are due, and returns when more will be.
  std::optional<Instant> flush(Instant now, const SendControl& send);

 private:
  void send_bundle(const SendControl& send);
  void send_segment(wire::Segment header, ByteView bytes, const SendControl& send);

  wire::SealedHeader header_;  // of the next packet
  const Peer& peer_;
  Bytes bundle_;
  int spare_copies_ = 0;
  bool broken_ = false;
  bool is_pacing_ = false;  // some stream was, at the last flush
  Instant next_spare_copies_;
  std::map<Topic, StreamSender> senders_;
  std::map<Topic, StreamReceiver> receivers_;
  Cipher sealer_;
  std::uint64_t opened_counter_ = 0;
  Cipher opener_;
  ReplayWindow received_;
  ReplayWindow bundles_;
};

}  // namespace seawall::mesh

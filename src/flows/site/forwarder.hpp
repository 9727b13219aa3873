// What one forwarding thread of a site does, free of sockets and clocks. It sends each clean packet to its
// shard, and lets replies out. A flow's packets, both ways, all pass the same one.
#pragma once

#include "flows/arrival.hpp"
#include "flows/site/known_flows.hpp"
#include "flows/site/recent_flows.hpp"
#include "flows/site/syn_ack_repeater.hpp"
#include "flows/site/throttles.hpp"

namespace seawall::flows {

class Forwarder {
 public:
  using Send = std::function<void(ByteView ip, Link link)>;

  struct Counts {
    std::uint64_t forwarded = 0;
    std::uint64_t reset = 0;
    std::uint64_t unowned = 0;
    std::uint64_t throttled = 0;
    std::uint64_t replies = 0;
    std::uint64_t replies_withheld = 0;
  };

  /// A segment with data and no known flow. The filter shows only a few a second, so the main thread judges
  /// them.
  struct Stray {
    packet::TcpPacket headers;
    Link link = kAnyLink;
    Instant arrived;
  };

  /// `mesh` is a packet lane, and `send` takes packets for clients.
  Forwarder(mesh::Mesh& mesh, KnownFlows& flows, Send send);

  void handle_packet(const filter::CleanPacket& packet, Instant now);
  /// Call it SynAckRepeater::kFirstWait after a SYN-ACK was handled, and again when it says.
  std::optional<Instant> repeat_syn_acks(Instant now);
  void handle_frame(const mesh::Peer& from, ByteView payload, Instant now);
  /// Resets the clients of a run that is gone, if they or it sent something lately.
  void reset_recent(RunId run, Instant now);

  // Any thread may call these.

  void add_counts_to(Counts& sum) const;
  std::vector<Arrival> take_arrivals();
  std::vector<Stray> take_strays();

 private:
  /// Only its own thread writes it, so it needs no locked instruction.
  class Counter {
   public:
    void add() { value_.store(value() + 1, std::memory_order_relaxed); }
    [[nodiscard]] std::uint64_t value() const { return value_.load(std::memory_order_relaxed); }

   private:
    std::atomic<std::uint64_t> value_ = 0;
  };

  /// `disowner` is a run that has already said that the handshake is not its own.
  void begin_flow(Frame frame, const packet::TcpPacket& segment, RunId disowner, Instant now);
  void deliver(const KnownFlows::Owner& owner, const Frame& frame, const packet::TcpPacket& segment,
               Instant now);
  void deliver_to_rivals(const KnownFlows::Owners& nearest_first, const Frame& frame,
                         const packet::TcpPacket& segment, Instant now);
  void note_stray(const packet::TcpPacket& segment, Link link, Instant now);
  void send_reply(RunId sender, const Frame& frame, const packet::TcpPacket& segment, Instant now);
  void throttle(RunId asker, const packet::TcpPacket& reply, Instant now);
  void send_nudge(Link link, const packet::TcpPacket& missing);

  mesh::Mesh& mesh_;
  size_t thread_;
  KnownFlows& flows_;
  Send send_;
  RecentFlows recent_;
  SynAckRepeater syn_acks_;
  Throttles throttles_;
  Counter forwarded_;
  Counter reset_;
  Counter unowned_;
  Counter throttled_;
  Counter replies_;
  Counter replies_withheld_;
  std::mutex mutex_;  // for what the main thread takes
  std::vector<Arrival> arrivals_;
  std::vector<Stray> strays_;
};

}  // namespace seawall::flows

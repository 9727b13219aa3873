// A site's end of the tunnels, free of sockets and clocks. It finds each clean packet's gateway, sends
// replies out, and resets the clients of gateways that are gone.
//
// Nothing here is needed by a connection: any other site can take its next packet.
#pragma once

#include <deque>

#include "flows/arrival.hpp"
#include "flows/directory/subscriber.hpp"
#include "flows/site/orphans.hpp"
#include "flows/site/recent_flows.hpp"
#include "flows/site/roster.hpp"
#include "flows/site/undertaker.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class SiteLogic {
 public:
  static constexpr Duration kTickPeriod = 100ms;

  struct Counts {
    std::uint64_t forwarded = 0;
    std::uint64_t reset = 0;
    std::uint64_t unowned = 0;
    std::uint64_t replies = 0;
    std::uint64_t replies_withheld = 0;
    std::uint64_t table_full = 0;
  };

  SiteLogic(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge, ArrivalHandler on_arrival,
            Instant now);

  void handle_packet(const filter::CleanPacket& packet, Instant now);
  void handle_session(const mesh::Peer& peer, Instant now);
  void handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now);
  void tick(Instant now);
  void ask_for_replies();
  void prefer_gateways(std::set<NodeId> gateways) { roster_.prefer(std::move(gateways)); }

  /// The site has had the flows of every gateway that answers. Until then it would drop moved connections.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] size_t provisional_count() const { return provisional_.size(); }

 private:
  struct Expiry {
    Instant due;
    packet::Flow flow;
    std::uint32_t cookie = 0;
    int renewals = 0;
  };

  void handle_stray(Link link, const packet::TcpPacket& segment, Instant now);
  [[nodiscard]] Claims find(const packet::Flow& flow) const;
  [[nodiscard]] bool is_opening(const packet::Flow& flow, std::uint32_t acknowledgement) const;
  [[nodiscard]] bool may_own(const Claim& claim, std::uint32_t acknowledgement) const;
  /// `disowner` is a run that has already said that the handshake is not its own.
  void begin_flow(Frame frame, const packet::TcpPacket& segment, RunId disowner, Instant now);
  /// False if there is no room.
  bool record(const packet::Flow& flow, const Claim& claim, Instant now);
  void deliver(const Claim& claim, const Frame& frame, const packet::TcpPacket& segment, Instant now);
  void deliver_to_rivals(const Claims& nearest_first, const Frame& frame, const packet::TcpPacket& segment,
                         Instant now);
  void handle_frame(const mesh::Peer& from, const Frame& frame, Instant now);
  void send_reply(RunId sender, const Frame& frame, const packet::TcpPacket& segment);
  void send_nudge(Link link, const packet::TcpPacket& missing);
  [[nodiscard]] bool may_answer(const packet::Flow& flow) const;
  void follow(const packet::Flow& flow, const Claim& claim, bool added);
  void admit(const packet::Flow& flow);
  void drop_provisional(const packet::Flow& flow, std::uint32_t cookie);
  void tell_dead_ends(Instant now);
  void offer_copies(Instant now);
  void expire(Expiry expiry, Instant now);
  void make_room();
  void refresh(Instant now);

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Edge& edge_;
  ArrivalHandler on_arrival_;
  Directory directory_;
  Subscriber subscriber_;
  Roster roster_;
  RecentFlows recent_;
  Undertaker undertaker_;
  Orphans orphans_{roster_};
  // Flows whose cookie this site checked, until their gateway's word arrives.
  absl::flat_hash_map<packet::Flow, Claim> provisional_;
  std::deque<Expiry> expiries_;
  std::vector<packet::Flow> left_out_;  // of the filter's table, which was full
  Instant started_;
  Instant next_offer_;
  Instant next_dead_ends_;
  bool caught_up_ = false;
  Counts counts_;
};

}  // namespace seawall::flows

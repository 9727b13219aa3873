// The main thread's part of a site's end of the tunnels, free of sockets and clocks. It follows the gateways
// and their flows, and has the clients of those that are gone reset. The packets pass Forwarders.
//
// Nothing here is needed by a connection: any other site can take its next packet.
#pragma once

#include "flows/directory/subscriber.hpp"
#include "flows/site/flow_resetter.hpp"
#include "flows/site/forwarder.hpp"
#include "flows/site/orphans.hpp"
#include "flows/site/regular_lists.hpp"

namespace seawall::flows {

class SiteLogic {
 public:
  static constexpr Duration kTickPeriod = Roster::kRefreshPeriod;

  /// The node has a packet lane for each forwarding thread.
  SiteLogic(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge, ArrivalHandler on_arrival,
            Instant now);

  /// Call once for each packet lane. The result is for that lane's thread, and lasts as long as this does.
  Forwarder& add_forwarder(mesh::Mesh& lane, Forwarder::Send send);

  void handle_session(const mesh::Peer& peer, Instant now);
  void handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now);
  void tick(Instant now);
  void ask_for_replies();
  void tell_of_shortage() { tell_every_shard({Frame::Kind::short_of_cpu}); }
  void prefer_gateways(std::set<NodeId> gateways) { flows_.roster().prefer(std::move(gateways)); }

  /// The site has had the flows of every gateway that answers. Until then it would drop moved connections.
  [[nodiscard]] bool caught_up() const { return caught_up_; }
  [[nodiscard]] Forwarder::Counts counts() const;
  [[nodiscard]] const KnownFlows& flows() const { return flows_; }
  [[nodiscard]] const Directory& directory() const { return flows_.directory(); }
  [[nodiscard]] const Roster& roster() const { return flows_.roster(); }

 private:
  void handle_directory(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now);
  void handle_stray(const Forwarder::Stray& stray);
  void tell_dead_ends(Instant now);
  void tell_every_shard(const Frame& frame, std::uint64_t capability = 0);
  void offer_copies(Instant now);
  /// Needs the lock.
  void refresh(Instant now);

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  Edge& edge_;
  ArrivalHandler on_arrival_;
  KnownFlows flows_;
  Subscriber subscriber_;
  FlowResetter flow_resetter_;
  std::vector<std::unique_ptr<Forwarder>> forwarders_;
  RegularLists regulars_{config_, edge_};
  Orphans orphans_{roster()};
  std::uint64_t orphans_reset_ = 0;
  Silence roll_call_;
  Instant next_offer_;
  Instant next_dead_ends_;
  bool caught_up_ = false;
};

}  // namespace seawall::flows

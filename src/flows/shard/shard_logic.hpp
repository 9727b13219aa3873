// Everything at a shard's end of the tunnels but the clock and the event loop, so that tests can run it on
// virtual time.
#pragma once

#include "flows/gateway/connection_table.hpp"
#include "flows/shard/figures.hpp"
#include "flows/shard/orphan_resetter.hpp"

namespace seawall::flows {

class ShardLogic {
 public:
  ShardLogic(mesh::Mesh& mesh, const config::MeshConfig& config, UniqueFd spent_cookies, size_t max_sockets,
             ShardEnd::Handlers handlers, Instant now);

  void handle_lane(const mesh::Peer& peer);
  void handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now);
  /// Call soon after a connection has been accepted, which waits for it.
  void report() { reporter_.flush(); }
  /// Call every ConnectionTable::kTickPeriod, with the share of that time in which this thread had nothing to
  /// do.
  void tick(Instant now, double idle_share = 1);

  ConnectionTable& connections() { return connections_; }
  [[nodiscard]] size_t orphan_count() const { return orphans_.size(); }

 private:
  void obey(const shard::Orders& orders, Instant now);
  bool just_woke(Instant now);
  void report_figures();

  mesh::Mesh& mesh_;
  CookieChecker cookies_;
  FlowReporter reporter_;
  ConnectionTable connections_;
  OrphanResetter orphans_;
  bool has_orders_ = false;
  size_t excess_ = 0;
  std::optional<Figures> reported_;
  Instant next_report_;
  Instant last_awake_;
  Instant deaf_until_;
};

}  // namespace seawall::flows

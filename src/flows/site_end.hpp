// A site's end of the tunnels, on the main thread's event loop.
#pragma once

#include "base/loop.hpp"
#include "flows/site/site_logic.hpp"
#include "http/api.hpp"
#include "node/metrics.hpp"

namespace seawall::flows {

class SiteEnd {
 public:
  /// `config` and `edge` must outlive this.
  SiteEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge,
          ArrivalHandler on_arrival);

  /// See SiteLogic.
  Forwarder& add_forwarder(mesh::Mesh& lane, Forwarder::Send send) {
    return logic_.add_forwarder(lane, std::move(send));
  }
  /// Has the gateways reply through this process, and not through another of the same site.
  void ask_for_replies() { logic_.ask_for_replies(); }
  /// Call a few times a second while the site is short of CPU.
  void tell_of_shortage() { logic_.tell_of_shortage(); }
  /// See Roster::prefer().
  void prefer_gateways(std::set<NodeId> gateways) { logic_.prefer_gateways(std::move(gateways)); }
  [[nodiscard]] bool caught_up() const { return logic_.caught_up(); }
  [[nodiscard]] bool is_cut_off() const { return logic_.roster().is_cut_off(); }
  [[nodiscard]] std::uint64_t forwarded_packets() const { return logic_.counts().forwarded; }

  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

 private:
  const config::MeshConfig& config_;
  SiteLogic logic_;
  Ticker ticker_;
};

}  // namespace seawall::flows

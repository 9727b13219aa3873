// The main process's part in detours: it joins the workers' pipes to the mesh, and says where a request can
// be sent. Adds the status section "detours" and its metrics.
#pragma once

#include "admission/weight.hpp"
#include "detour/router.hpp"
#include "node/node.hpp"
#include "proxy/crew.hpp"

namespace seawall::gateway {

class Detours {
 public:
  Detours(node::Node& node, proxy::Crew& crew);

  /// The ruling for a request that has been passed on `hops` times. Nothing if it can go no further, or the
  /// gateway is out of reach.
  std::optional<proxy::wire::Ruling::Detour> begin(config::NodeId gateway, std::uint32_t hops,
                                                   admission::Weight weight, Duration spent);
  /// One that is within reach, if that origin has any.
  std::optional<config::NodeId> gateway_at(std::string_view origin);

  void send(proxy::WorkerId from, const detour::wire::Parcel& parcel) { router_.send(from.value, parcel); }
  void on_death(proxy::WorkerId worker) { router_.on_death(worker.value); }
  void tick(Instant now) { router_.tick(now); }
  [[nodiscard]] bool is_congested() const { return router_.is_congested(); }

 private:
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  proxy::Crew& crew_;
  detour::Router router_;
  std::uint64_t sent_ = 0;
};

}  // namespace seawall::gateway

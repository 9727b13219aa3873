// The sources that each gateway would let through a closed door. The filter gets them all together, which in
// a large mesh is over a million. So it takes no lock, and the more there are, the less often that is done.
#pragma once

#include <map>

#include "flows/flows.pb.h"
#include "flows/site/edge.hpp"

namespace seawall::flows {

class RegularLists {
 public:
  RegularLists(const config::MeshConfig& config, Edge& edge) : config_(config), edge_(edge) {}

  void take(NodeId gateway, const v1::GatewayMessage::Regulars& listed, Instant now);
  void tick(Instant now);

 private:
  const config::MeshConfig& config_;
  Edge& edge_;
  std::map<NodeId, std::vector<Prefix>> lists_;
  bool has_news_ = false;
  Instant rest_until_;
};

}  // namespace seawall::flows

#include "flows/gateway/reply_router.hpp"

#include <limits>

namespace seawall::flows {

void ReplyRouter::reply(WayIn way, ByteView ip) {
  if (!is_reachable(mesh_, way.site)) {
    mesh::NodeId& stand_in = stand_ins_[way.site];
    if (!is_reachable(mesh_, stand_in)) stand_in = nearest_to(way.site);
    way = {stand_in, kAnyLink};
  }
  send_frame(mesh_, way.site, {Frame::Kind::reply, way.link, ip});
}

mesh::NodeId ReplyRouter::nearest_to(mesh::NodeId site) const {
  const config::Site* lost = config_.find_site(site);
  mesh::NodeId nearest = site;
  double least_km = std::numeric_limits<double>::infinity();
  for (const config::Site& other : config_.sites) {
    const double km = lost == nullptr ? 0 : distance_km(lost->location, other.location);
    if (km >= least_km || !is_reachable(mesh_, other.id)) continue;
    least_km = km;
    nearest = other.id;
  }
  return nearest;
}

}  // namespace seawall::flows

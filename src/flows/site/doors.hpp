// Shares a site's new connections among the gateways: to the nearest origin that has room.
#pragma once

#include <span>
#include <vector>

#include "base/time.hpp"
#include "filter/dataplane.hpp"
#include "flows/room.hpp"

namespace seawall::flows {

struct OpenGateway {
  filter::GatewaySlot slot = 0;
  Room room;
  Duration round_trip{};
  bool is_filling = false;  ///< See Room::filling_services.
};

struct Doors {
  std::vector<filter::Door> doors;
  double refused_share = 0;
  std::vector<filter::Door> for_regulars;  ///< Those among the refused.
};

/// `origins` holds the reachable gateways of each origin, the nearest origin first.
Doors share_out(std::span<const std::vector<OpenGateway>> origins);

}  // namespace seawall::flows

// The one way from the host into a lab: a port on the host's loopback that leads to a controller's dashboard.
#pragma once

#include <string>

#include "base/loop.hpp"
#include "base/network_namespace.hpp"

namespace seawall::lab::run {

struct DashboardDoor {
  UniqueFd listener;
  std::string url;

  /// Call it before the lab is sealed. Port 0 is any free one.
  static DashboardDoor open(std::uint16_t port);

  /// Passes each connection on, for as long as the loop runs. `controller` may return null.
  void serve(Loop& loop, std::function<const NetworkNamespace*()> controller);
};

}  // namespace seawall::lab::run

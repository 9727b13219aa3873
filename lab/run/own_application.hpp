// A server that the user runs on the host's loopback, in place of the lab's application at every origin.
#pragma once

#include "base/loop.hpp"
#include "base/network_namespace.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::run {

struct OwnApplication {
  NetworkNamespace host;
  std::uint16_t port;

  /// Call it before the lab is sealed. Throws InputError if nothing listens there.
  static OwnApplication find(std::uint16_t port);

  /// Leads each origin's application address to it, for as long as the loop runs.
  void serve(Loop& loop, world::World& world) const;
};

}  // namespace seawall::lab::run

// This host's addresses and routes. These calls may wait for the kernel's routing lock.
#pragma once

#include <map>
#include <set>

#include "base/address.hpp"

namespace seawall::site {

/// By name.
using Interfaces = std::set<std::string>;

struct Route {
  int prefix_length = 0;
  Interfaces interfaces;  ///< Of all its next hops. None if there is no route.
};

std::map<IpAddress, Interfaces> list_addresses();
Route find_route(const IpAddress& from, const IpAddress& to);

}  // namespace seawall::site

// Where real clients arrive is the only direct evidence of how the internet routes to us.
#pragma once

#include <functional>

#include "base/address.hpp"

namespace seawall::flows {

/// A packet of an open connection. Each connection is reported at most once a second.
struct Arrival {
  IpAddress client;
  size_t link = 0;  ///< An index into the site's neighbours.
};

using ArrivalHandler = std::function<void(const Arrival&)>;

}  // namespace seawall::flows

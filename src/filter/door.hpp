#pragma once

#include "filter/cookie.hpp"

namespace seawall::filter {

/// A gateway's share of the new connections that are not refused.
struct Door {
  GatewaySlot gateway = 0;
  double weight = 0;
};

}  // namespace seawall::filter

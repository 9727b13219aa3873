// The one time limit that gateways and sites must agree on.
#pragma once

#include "base/time.hpp"

namespace seawall::flows {

/// The least that a connection or a handshake may go without progress before it is reset.
constexpr Duration kStallPatience = 20s;

}  // namespace seawall::flows

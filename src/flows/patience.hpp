// The one time limit that gateways and sites must agree on.
#pragma once

#include "base/time.hpp"

namespace seawall::flows {

/// A connection or a handshake that makes no progress for this long is reset. It is a quarter of the timeout
/// of payment SDKs, and long enough for a nudged client to get through a link that loses nine packets in ten.
constexpr Duration kStallPatience = 20s;

}  // namespace seawall::flows

// Carries TCP connections from one network namespace to a loopback port in another.
#pragma once

#include "base/loop.hpp"
#include "base/network_namespace.hpp"

namespace seawall::lab::run {

/// Passes on each connection to `listener`, for as long as the loop runs. `far_side` may return null. When
/// either end fails, the other is reset.
void relay_to_loopback(Loop& loop, UniqueFd listener, std::function<const NetworkNamespace*()> far_side,
                       std::uint16_t port);

}  // namespace seawall::lab::run

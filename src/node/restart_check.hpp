// What a running node can tell of whether another program could start in its place.
#pragma once

#include <optional>

#include "identity/profile.hpp"

namespace seawall::node {

std::uint16_t loopback_port(const identity::Profile& profile);

/// Returns the profile that is now installed, or nothing if this program cannot read it, as a newer one
/// may. Throws InputError if it is another mesh's or role's, or has a new address or port that is not free.
std::optional<identity::Profile> check_restart(const identity::Profile& running);

}  // namespace seawall::node

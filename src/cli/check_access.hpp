#pragma once

#include "filter/preflight.hpp"
#include "identity/profile.hpp"

namespace seawall::cli {

/// Root can open files that the node's unit cannot, so this tries them as the unit's user, in its sandbox.
/// Finds nothing unless root asks about the profile that a unit of the package would use.
std::vector<filter::Finding> check_access(const identity::Profile& profile, const config::Member& self);

}  // namespace seawall::cli

#pragma once

#include <algorithm>

#include "config/mesh_config.hpp"
#include "rollout/partners.hpp"

namespace seawall::gateway {

/// Whether the operator vouches for this source, on the controllers' list or in mesh.toml.
inline bool is_partner(const IpAddress& source, const rollout::Partners& listed,
                       const config::GatewaySettings& settings) {
  return listed.contains(source) || std::ranges::any_of(settings.partners, [&](const Prefix& prefix) {
           return prefix.contains(source);
         });
}

}  // namespace seawall::gateway

// Turns the configuration into the filter's Policy.
#pragma once

#include <span>

#include "config/mesh_config.hpp"
#include "filter/core/layout.hpp"

namespace seawall::filter {

Masked<Address> masked(const Prefix& prefix);

/// A service's index is its place in `numbering`, which must hold them all. Throws InputError for a
/// configuration that is more than the filter can hold.
Policy make_policy(const config::MeshConfig& mesh, const config::Machine& site,
                   std::span<const Endpoint> numbering, size_t max_packet_bytes);

/// One machine's part of a site's policy, while the routers spread packets over that many.
Policy share_of(Policy policy, size_t machines);

}  // namespace seawall::filter

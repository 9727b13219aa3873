// Turns the configuration into the filter's Policy.
#pragma once

#include <span>

#include "config/mesh_config.hpp"
#include "filter/core/layout.hpp"

namespace seawall::filter {

/// A service's index is its place in `numbering`, which must hold them all. Throws InputError for a
/// configuration that is more than the filter can hold.
Policy make_policy(const config::MeshConfig& mesh, const config::Site& site,
                   std::span<const Endpoint> numbering, size_t max_packet_bytes);

}  // namespace seawall::filter

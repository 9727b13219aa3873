#pragma once

#include "config/mesh_config.hpp"

namespace seawall::gateway {

/// Throws InputError if a key or an account is to be read from a header that the gateway removes first.
void check_key_headers(const config::MeshConfig& mesh, const config::Service& service);

}  // namespace seawall::gateway

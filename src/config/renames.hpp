// Nodes take up a service's new name one after another, and must know it by both meanwhile.
#pragma once

#include "config/mesh_config.hpp"

namespace seawall::config {

/// Its `former_name`, if that can mean no other service. Otherwise its present name.
std::string name_before_rename(const MeshConfig& mesh, const Service& service);

}  // namespace seawall::config

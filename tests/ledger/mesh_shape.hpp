#pragma once

#include "config/mesh_config.hpp"

namespace seawall::ledger {

/// Origins called "0", "1" and so on, and one controller. Node ids count from 0, gateways first.
inline config::MeshConfig mesh_of(int origins, int gateways_each, std::uint32_t cap_rps = 0) {
  config::MeshConfig mesh;
  std::uint32_t id = 0;
  for (int i = 0; i < origins; ++i) {
    config::Origin& origin =
        mesh.origins.emplace_back(config::Origin{.name = std::to_string(i), .cap_rps = cap_rps});
    for (int j = 0; j < gateways_each; ++j) origin.gateways.push_back({{.id = {id++}}, origin.name});
  }
  mesh.controllers.push_back({{.id = {id}}});
  return mesh;
}

}  // namespace seawall::ledger

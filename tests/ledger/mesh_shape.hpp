#pragma once

#include "ledger/layout.hpp"
#include "ledger/roster.hpp"

namespace seawall::ledger {

/// Origins called "0", "1" and so on, and one controller. Node ids count from 0, gateways first.
inline config::MeshConfig mesh_of(int origins, int gateways_each, std::uint32_t cap_rps = 0) {
  config::MeshConfig mesh;
  std::uint32_t id = 0;
  for (int i = 0; i < origins; ++i) {
    config::Origin& origin =
        mesh.origins.emplace_back(config::Origin{.name = std::to_string(i), .cap_rps = cap_rps});
    for (int j = 0; j < gateways_each; ++j, ++id)
      origin.gateways.push_back({{.name = "g" + std::to_string(id), .id = {id}}, origin.name});
  }
  mesh.controllers.push_back({{.name = "c", .id = {id}}});
  return mesh;
}

inline Layout layout_of(const config::MeshConfig& mesh, const std::set<std::string>& retired = {}) {
  Roster roster = roster_of(mesh);
  for (const std::string& origin : retired) find_origin(roster, origin)->set_retired(true);
  note_leaving_controllers(roster_of(mesh), roster);
  return Layout(roster);
}

}  // namespace seawall::ledger

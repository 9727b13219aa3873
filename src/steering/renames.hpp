// Drains and pins are kept by name. A site, machine or neighbour that gets a new name keeps its addresses,
// and by those its commands follow it.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "config/mesh_config.hpp"

namespace seawall::steering {

/// Of each site's machines under "SITE", of each machine under "SITE//MACHINE", and of each link's sessions
/// under "SITE/NEIGHBOUR".
using Addresses = std::map<std::string, std::set<std::string>>;

std::string ends_of(const config::Neighbour& session);
Addresses addresses_of(const std::vector<config::Site>& sites);
/// Gives a saved state, whose mesh had the addresses `before`, the names of the mesh `after`.
nlohmann::json follow_renames(nlohmann::json saved, const Addresses& before, const Addresses& after);

}  // namespace seawall::steering

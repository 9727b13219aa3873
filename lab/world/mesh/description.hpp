// What an operator would do before starting the mesh: write mesh.toml, get a certificate for the service and
// the public AS map, and run `seawall init`. Nothing of the scenario's attacks or seed goes into it.
#pragma once

#include "lab/world/host/sandbox.hpp"
#include "lab/world/layout.hpp"

namespace seawall::lab::world {

/// All of it lies in this directory, which is the same on each of the lab's machines.
inline Path mesh_directory() {
  return inside("mesh");
}

inline Path service_ca() {
  return mesh_directory() / "service-ca.pem";
}

inline Path public_links_file() {
  return mesh_directory() / "as-relationships.txt";
}

inline Path public_prefixes_file() {
  return mesh_directory() / "prefix-to-as.txt";
}

/// What `seawall init` wrote for a node or a user.
inline Path config_of(const std::string& name) {
  return mesh_directory() / "config" / name;
}

std::string describe_mesh(const Layout& layout);

/// The description with each of `settings`, which are TOML, laid over it in turn.
std::string with_settings(const std::string& description, const std::vector<std::string>& settings);

void initialise_mesh(const Layout& layout, const Path& program, const std::vector<std::string>& settings);

}  // namespace seawall::lab::world

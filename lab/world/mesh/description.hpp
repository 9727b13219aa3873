// What an operator would do before starting the mesh: write mesh.toml, get a certificate for the service and
// the public AS map, and run `seawall init`. Nothing of the scenario's attacks or seed goes into it.
#pragma once

#include <set>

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

inline Path mesh_file() {
  return mesh_directory() / "mesh.toml";
}

/// Leaves out the `removed` gateways, and an origin that has no other.
std::string describe_mesh(const Layout& layout, const std::set<StationIndex>& removed = {});

/// TOML whose keys are laid over those of the description.
struct Settings {
  std::string text;
  std::string file = "the lab's own settings";  ///< For errors.
};

/// The product's default sizes that bound a load of the whole mesh, divided as that load is. Those for one
/// address or connection stay, since the lab has fewer clients and not slower ones.
Settings scaled_limits(double scale);

/// Lays each over the description in turn. Throws InputError, naming the file and line of a bad setting.
std::string with_settings(const std::string& description, const std::vector<Settings>& settings);
/// The arguments of the `seawall` command that turns mesh_file() into profiles.
std::vector<std::string> init_arguments();
void initialise_mesh(const Layout& layout, const Path& program, const std::vector<Settings>& settings);

}  // namespace seawall::lab::world

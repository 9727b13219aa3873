// Looks at this machine for what would keep a site's filter from working, and changes nothing.
#pragma once

#include <string>
#include <vector>

#include "config/mesh_config.hpp"

namespace seawall::filter {

struct Finding {
  enum class Level : std::uint8_t { ok, warning, error };

  Level level = Level::ok;
  std::string subject;
  std::string text;
  std::string remedy;  ///< Empty if all is well.
};

/// For any node: its address is on this machine, on an interface that carries the mesh's packets whole.
std::vector<Finding> check_backhaul(const config::Member& member);

/// Throws InputError if the session's address is on this machine, but where the filter on the neighbour's
/// interface would not see its traffic.
void check_interface_of(const config::Neighbour& neighbour);

/// The kernel, and each neighbour's interface: addresses, MTU, offloads, driver and attached programs.
std::vector<Finding> check_site(const config::MeshConfig& mesh, const config::Machine& site,
                                bool daemon_is_running);

}  // namespace seawall::filter

// BIRD's whole configuration, written from the mesh's. Only the declared prefixes can be exported, nothing is
// imported, and no text of the operator's is ever read as syntax.
#pragma once

#include <string>

#include "announce/announcement.hpp"
#include "announce/upstream_filter.hpp"
#include "config/mesh_config.hpp"

namespace seawall::announce {

/// In the config of a site that uses BFD. The keeper adds the options that its BIRD knows.
constexpr std::string_view kBfdProtocol = "protocol bfd {}\n";

/// TCP-MD5 passwords, by neighbour name.
using Passwords = std::map<std::string, std::string>;

/// Throws InputError if the file is missing, or holds what BIRD cannot quote.
std::string read_password(const Path& file);
/// Throws as that does, for any neighbour.
void check_passwords(const config::Machine& site);

/// The name of a neighbour's session in BIRD.
std::string protocol_name(const config::Neighbour& neighbour);

/// One BGP session in BIRD.
struct Protocol {
  std::string name;
  config::Neighbour session;
  Families families = 0;
};

/// A neighbour with an address in each family has a session for each that is announced.
std::vector<Protocol> protocols_for(const config::Neighbour& neighbour, Families announced);

/// What the host can do just now.
struct Abilities {
  Families unserved = 0;  ///< Their sessions stay up, and carry no route.
  /// By Protocol::name, where the next hop that BIRD chose for that address's family will not do.
  std::multimap<std::string, IpAddress> next_hops;
};

std::string bird_config(const config::MeshConfig& mesh, const config::Machine& site,
                        const Passwords& passwords, const Announcements& announcements,
                        const FiltersByNeighbour& filters = {}, const Abilities& abilities = {});

}  // namespace seawall::announce

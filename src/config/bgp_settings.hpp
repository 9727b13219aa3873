// What a provider asks of a BGP session, beyond addresses and AS numbers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/files.hpp"

namespace seawall::config {

class TomlTable;

constexpr std::int64_t kMaxAsn = 0xffff'fffe;

/// Two numbers (RFC 1997) or three (RFC 8092).
using Community = std::vector<std::uint32_t>;

struct BgpSettings {
  /// Holds the TCP-MD5 password, at the site alone: mesh.toml itself goes to every node.
  std::optional<Path> password_file;
  bool ttl_security = false;
  std::uint32_t multihop = 1;              ///< How many hops away the neighbour may be.
  std::optional<std::uint32_t> local_asn;  ///< Who we are to this neighbour, if not the mesh's AS.
  bool route_server = false;               ///< It speaks for the other members of an exchange (RFC 7947).
  std::uint32_t hold_time_s = 9;
  bool bfd = false;
  std::uint32_t bfd_interval_ms = 300;
  std::uint32_t graceful_shutdown_s = 0;
  std::vector<Community> communities;  ///< On every announcement.
  /// If given, a prepend of N sends the Nth of these (or the last) and leaves the path alone.
  std::vector<Community> prepend_communities;
  /// The most Flowspec rules (RFC 8955) that it takes. Off by default, because a provider must agree to them,
  /// and may end a session that sends too many. journal/decisions/site/flowspec.md has what they gain.
  std::uint32_t flowspec_rules = 0;
};

/// Reads these keys from a neighbour's table.
BgpSettings read_bgp_settings(TomlTable& neighbour);

}  // namespace seawall::config

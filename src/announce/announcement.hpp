#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace seawall::announce {

constexpr std::uint8_t kMaxPrepends = 10;

/// What a site tells one neighbour about the mesh's prefixes.
struct Announcement {
  bool announced = true;
  std::uint8_t prepends = 0;  ///< Extra copies of our AS number.
  bool leaving = false;  ///< Adds GRACEFUL_SHUTDOWN (RFC 8326), so that the neighbour prefers other paths.

  bool operator==(const Announcement&) const = default;
};

/// By neighbour name. A neighbour that is missing gets the plain announcement.
using Announcements = std::map<std::string, Announcement>;

/// One BGP session, as BIRD last described it.
struct Session {
  std::string neighbour;
  bool established = false;
  bool exporting = false;        ///< The neighbour has been given our prefixes.
  std::string detail;            ///< BIRD's state and last error, for people.
  std::uint32_t flow_rules = 0;  ///< How many Flowspec rules the neighbour has been given.

  bool operator==(const Session&) const = default;
};

}  // namespace seawall::announce

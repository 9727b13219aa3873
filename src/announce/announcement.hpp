#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "announce/families.hpp"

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

/// The BGP session with one neighbour, or the two together, as BIRD last described them.
struct Session {
  std::string neighbour;
  bool established = false;
  bool exporting = false;        ///< The neighbour has been given our prefixes.
  std::string detail;            ///< BIRD's state and last error, for people.
  std::uint32_t flow_rules = 0;  ///< How many Flowspec rules the neighbour has been given.
  Families lacking = 0;  ///< Those of our prefixes that it cannot be told of, although it is established.

  bool operator==(const Session&) const = default;
};

}  // namespace seawall::announce

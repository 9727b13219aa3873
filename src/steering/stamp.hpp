// Which of two commands for one drain or pin is the later, also if they were given to different stores.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>

namespace seawall::steering {

/// A leader's term is above any that the gateways have witnessed, so no clock decides. Zero for no command.
struct Stamp {
  std::uint64_t term = 0;
  std::uint64_t count = 0;

  auto operator<=>(const Stamp&) const = default;
};

/// Of one site's last commands: a pin's by its neighbour, the drain's under kDrain, and each machine's
/// drain's under drain_of().
using Stamps = std::map<std::string, Stamp>;
constexpr const char* kDrain = "";
constexpr const char* kPlan = "*";  ///< For the last change of mode, or import.
constexpr char kMachineMark = '/';  ///< No neighbour's name has one.

inline std::string drain_of(const std::string& machine) {
  return kMachineMark + machine;
}

inline Stamp stamp_of(const Stamps& stamps, const std::string& subject) {
  const auto found = stamps.find(subject);
  return found == stamps.end() ? Stamp{} : found->second;
}

/// Whether a later command has replaced one in a plan's file. One that was written by hand has no stamp.
inline bool is_superseded(Stamp written, Stamp known) {
  return written != Stamp{} && written < known;
}

}  // namespace seawall::steering

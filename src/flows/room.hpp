#pragma once

#include <algorithm>
#include <vector>

#include "base/random.hpp"

namespace seawall::flows {

/// How many new connections a gateway takes, as shares of those that sites would like to send it.
///
/// A site gives handshakes to the nearest origin, and the less is `wanted` there, the further it will go to
/// avoid it. What nobody wants is offered from nearest to farthest, and each takes its `bearable` share. The
/// rest is refused at the SYN, unless it is from a partner or a regular and some gateway takes those.
struct Room {
  double wanted = 0;
  double bearable = 0;
  std::vector<std::uint64_t>
      closed_services;  ///< The stable_hash() of the name of each that it cannot serve.
  bool takes_regulars = false;
  /// Likewise, those whose last place here has just been taken. Sites try other gateways first.
  std::vector<std::uint64_t> filling_services;

  [[nodiscard]] bool is_filling(std::string_view service) const {
    return std::ranges::count(filling_services, stable_hash(service)) > 0;
  }
  [[nodiscard]] Room for_service(std::initializer_list<std::string_view> names) const {
    const auto is_closed = [this](auto name) {
      return std::ranges::count(closed_services, stable_hash(name)) > 0;
    };
    return std::ranges::any_of(names, is_closed) ? Room() : Room{wanted, bearable, {}, takes_regulars};
  }
  bool operator==(const Room&) const = default;
};

}  // namespace seawall::flows

// The [steering] table: what the planner may do, and where its map of the internet is.
#pragma once

#include <cstdint>
#include <optional>

#include "base/files.hpp"

namespace seawall::config {

class TomlTable;

/// Whether the planner acts, only says what it would do, or rests. Pins and drains apply in every mode.
enum class SteeringMode : std::uint8_t { automatic, advise, frozen };

/// "auto", "advise" or "frozen". The parser throws InputError.
std::string_view to_string(SteeringMode mode);
SteeringMode parse_steering_mode(std::string_view text);

struct SteeringSettings {
  SteeringMode mode = SteeringMode::automatic;  ///< Until an operator sets another.
  std::optional<Path> as_relationships;         ///< These files exist on controllers alone.
  std::optional<Path> prefix_to_as;
  double settle_s = 30;  ///< The longest that a route change takes to reach a network.
  std::uint16_t sflow_port = 6343;
};

SteeringSettings read_steering_settings(TomlTable table);

}  // namespace seawall::config

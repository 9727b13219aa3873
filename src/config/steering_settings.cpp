#include "config/steering_settings.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "config/toml_table.hpp"

namespace seawall::config {
namespace {

constexpr std::array<std::string_view, 3> kModeNames{"auto", "advise", "frozen"};

}  // namespace

std::string_view to_string(SteeringMode mode) {
  return kModeNames[static_cast<size_t>(mode)];
}

SteeringMode parse_steering_mode(std::string_view text) {
  const auto* found = std::ranges::find(kModeNames, absl::AsciiStrToLower(std::string(text)));
  if (found == kModeNames.end()) throw InputError("\"{}\" is not one of auto, advise, frozen", text);
  return static_cast<SteeringMode>(found - kModeNames.begin());
}

SteeringSettings read_steering_settings(TomlTable table) {
  SteeringSettings settings;
  if (const auto mode = table.find("mode")) {
    settings.mode = static_cast<SteeringMode>(mode->one_of({kModeNames.begin(), kModeNames.end()}));
  }
  if (const auto path = table.find("as_relationships")) settings.as_relationships = path->text();
  if (const auto path = table.find("prefix_to_as")) settings.prefix_to_as = path->text();
  table.read("settle_s", settings.settle_s, 1, 600);
  table.read("sflow_port", settings.sflow_port, 1, 65535);
  table.finish();
  return settings;
}

}  // namespace seawall::config

#pragma once

#include "config/toml_table.hpp"
#include "lab/scenario/scenario.hpp"

namespace seawall::scenario {

/// Reads "KIND:PICK", for the nodes that `scenario` has.
Target read_target(const config::TomlValue& value, const Scenario& scenario);

}  // namespace seawall::scenario

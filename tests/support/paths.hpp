#pragma once

#include <string_view>

#include "base/files.hpp"

namespace seawall::test {

/// A file of the source tree, such as "scenarios/mission.toml".
Path source_path(std::string_view relative);

/// A built program: "seawall" or "seawall-lab".
Path program_path(std::string_view name);

}  // namespace seawall::test

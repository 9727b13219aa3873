// KEY=VALUE words from a command line, applied to a parsed file so that one reader checks both.
#pragma once

#include <toml++/toml.h>

#include <string>

namespace seawall::scenario {

/// The key is a dotted path. In a list of tables it names an entry ("event.0.at_s"), the next free index to
/// add one, or no index for all of them ("attack.gbps"). The value is TOML; words and lists need no quotes or
/// brackets. Later errors about the value name `assignment` in place of a file.
void apply_override(toml::table& root, const std::string& assignment);

}  // namespace seawall::scenario

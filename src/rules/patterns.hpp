// The patterns of request rules, and the form in which paths are compared with them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::rules {

/// A * stands for any text. It never backtracks, so its time is linear in the two lengths.
bool matches_pattern(std::string_view pattern, std::string_view text);

/// One spelling for all that some application takes for the same path: decoded, in lower case, without query,
/// parameters, empty segments and ".", and with a slash after each segment.
/// Nothing if it has a ".." segment, or a parameter that may hide one: applications disagree on where they
/// lead.
std::optional<std::string> normal_path(std::string_view target);
/// The same for each way in which applications read the target. Empty if any has no normal path, or one with
/// a control character.
std::vector<std::string> readings_of_path(std::string_view target);

}  // namespace seawall::rules

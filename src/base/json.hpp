// JSON from users and files. Copying, comparing and printing a value all recurse, so its depth is limited.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace seawall {

constexpr int kMaxJsonDepth = 64;

/// Throws InputError, whose message begins with `what`, such as "the body".
nlohmann::json parse_json(std::string_view text, std::string_view what);

}  // namespace seawall

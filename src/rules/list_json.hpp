// Block lists in JSON: Spamhaus's object a line, or one document such as a cloud's published ranges.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

bool is_json_list(std::string_view file);

/// A document's entries are the addresses in its arrays, at any depth. `field` names the field that holds
/// them, and is needed only if several hold addresses, other than one for each family. Throws InputError.
std::vector<Prefix> parse_json_list(std::string_view file, std::string_view field);

}  // namespace seawall::rules

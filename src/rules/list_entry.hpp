#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

/// The prefixes that cover one entry of a list exactly, or none if it is not an entry. An entry is an
/// address, "ADDRESS/LENGTH", "ADDRESS/NETMASK", "FIRST - LAST" with either of those at each end, or
/// "LABEL:FIRST-LAST".
std::vector<Prefix> parse_list_entry(std::string_view text);

}  // namespace seawall::rules

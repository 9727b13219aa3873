// Block lists as they are published: plain addresses, prefixes and ranges, FireHOL sets, Spamhaus text,
// JSON and CSV. The format is recognised from the content.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

/// `column` picks a JSON field, or a CSV column by its heading or its number from 1. "A-B" picks two columns:
/// an address, and the last address, netmask or prefix length that goes with it. ":count" or ":length" may
/// follow. It is needed only where the file leaves doubt. Throws InputError for a bad line, which it names,
/// an error page, or a file that shows it was cut.
std::vector<Prefix> parse_list_file(std::string_view file, std::string_view column = "");

}  // namespace seawall::rules

// One entry of a block list, and the errors that all formats of list share.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

/// The prefixes that cover one entry of a list exactly, or none if it is not an entry. An entry is an
/// address, "ADDRESS/LENGTH", "ADDRESS/NETMASK", "FIRST - LAST" with either of those at each end, or
/// "LABEL:FIRST-LAST".
std::vector<Prefix> parse_list_entry(std::string_view text);
inline bool is_entry(std::string_view text) {
  return !parse_list_entry(text).empty();
}

/// Each throws InputError.
[[noreturn]] void fail_entry(size_t line, std::string_view text);
[[noreturn]] void fail_cut(std::string_view evidence);
/// One short entry can be a range of hundreds of prefixes, so the file's size is no bound.
void check_prefix_count(size_t count);

}  // namespace seawall::rules

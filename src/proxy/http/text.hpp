// The little text handling that HTTP fields need.
#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>
#include <vector>

namespace seawall::proxy {

inline bool same_ignoring_case(std::string_view a, std::string_view b) {
  return std::ranges::equal(a, b, {}, absl::ascii_tolower, absl::ascii_tolower);
}

/// CGI and its heirs read any punctuation in a field's name as '-'.
inline char folded(char c) {
  return absl::ascii_isalnum(c) ? absl::ascii_tolower(c) : '-';
}

/// Whether some server takes the two for the name of one field.
inline bool reads_as(std::string_view name, std::string_view other) {
  return std::ranges::equal(name, other, {}, folded, folded);
}

inline bool starts_ignoring_case(std::string_view text, std::string_view start) {
  return same_ignoring_case(text.substr(0, start.size()), start);
}

inline bool ends_ignoring_case(std::string_view text, std::string_view end) {
  return text.size() >= end.size() && same_ignoring_case(text.substr(text.size() - end.size()), end);
}

inline bool contains_ignoring_case(std::string_view text, std::string_view part) {
  for (; text.size() >= part.size(); text.remove_prefix(1)) {
    if (starts_ignoring_case(text, part)) return true;
  }
  return false;
}

/// The items of a comma-separated value, without the space around them.
inline std::vector<std::string_view> list_items(std::string_view value) {
  std::vector<std::string_view> items;
  while (true) {
    value.remove_prefix(std::min(value.find_first_not_of(", \t"), value.size()));
    if (value.empty()) return items;
    const std::string_view item = value.substr(0, value.find(','));
    items.push_back(item.substr(0, item.find_last_not_of(" \t") + 1));
    value.remove_prefix(item.size());
  }
}

}  // namespace seawall::proxy

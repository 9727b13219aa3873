#include "rules/list_extent.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "rules/list_entry.hpp"
#include "rules/words.hpp"

namespace seawall::rules {

std::string join_entry(std::string_view first, std::string_view second) {
  if (second.empty()) return std::string(first);
  if (second.starts_with('/')) second.remove_prefix(1);
  const std::string prefix = fmt::format("{}/{}", first, second);
  const bool is_end = second == "255.255.255.255" && first.starts_with("255.");
  // A mistyped netmask must not become the end of a range.
  const bool is_mask = second.starts_with("255.") && !first.starts_with("255.");
  return (is_entry(prefix) || is_mask) && !is_end ? prefix : fmt::format("{}-{}", first, second);
}

bool is_network(std::string_view first, std::string_view second) {
  const auto address = IpAddress::parse(first);
  if (!address || second.empty()) return false;
  const std::vector<Prefix> entry = parse_list_entry(join_entry(first, second));
  return entry.size() == 1 && entry[0].address() == *address && entry[0].length() >= 8 &&
         entry[0].length() <= address->bit_count() - 2;
}

bool is_single(std::string_view first, std::string_view second) {
  const auto address = IpAddress::parse(first);
  return address &&
         parse_list_entry(join_entry(first, second)) == std::vector{Prefix(*address, address->bit_count())};
}

bool is_heading(std::string_view heading, std::string_view names) {
  const std::string lower = absl::AsciiStrToLower(view(heading));
  const std::vector<std::string> words = absl::StrSplit(lower, absl::ByAnyChar(" _-"), absl::SkipEmpty());
  std::string name;
  for (const std::string& word : words) {
    if (!absl::StrContains(" ip address addr range subnet network ", " " + word + " ")) name += word;
  }
  return absl::StrContains(view(names), " " + name + " ");
}

}  // namespace seawall::rules

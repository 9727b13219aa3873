#include "rules/list_extent.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <bit>
#include <charconv>

#include "rules/list_entry.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

constexpr int kShortestNetwork = 8;

/// A column with an empty cell is often saved as 24.0.
std::optional<std::uint32_t> read_number(std::string_view text, int base = 10) {
  if (text.ends_with(".0")) text.remove_suffix(2);
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::optional<int> length_of_mask(const IpAddress& mask) {
  int length = 0;
  int ones = 0;
  for (const std::uint8_t byte : mask.bytes()) {
    if (length % 8 == 0 && length == ones) length += std::countl_one(byte);
    ones += std::popcount(byte);
  }
  const bool is_mask = length == ones && Prefix(mask, length).address() == mask;
  return is_mask && length >= kShortestNetwork ? std::optional(length) : std::nullopt;
}

std::vector<Prefix> read_length(const IpAddress& first, std::string_view cell) {
  if (cell.starts_with('/')) cell.remove_prefix(1);
  std::optional<IpAddress> mask = IpAddress::parse(cell);
  if (const auto hex = cell.starts_with("0x") ? read_number(cell.substr(2), 16) : std::nullopt)
    mask = IpAddress::from_v4(*hex);
  if (mask && mask->is_v4() != first.is_v4()) return {};
  const std::optional<std::uint32_t> length =
      mask ? std::optional<std::uint32_t>(length_of_mask(*mask)) : read_number(cell);
  if (!length || std::cmp_greater(*length, first.bit_count())) return {};
  return {Prefix(first, static_cast<int>(*length))};
}

std::vector<Prefix> read_last(std::string_view first, std::string_view cell) {
  // A mistyped netmask must not end a range. Only the space above all unicast addresses ends so high.
  const auto is_above = [](std::string_view text, std::uint8_t byte) {
    const auto prefix = Prefix::parse(text);
    return prefix && prefix->address().bytes()[0] >= byte;
  };
  if (!Prefix::parse(cell) || (is_above(cell, 0xff) && !is_above(first, 0xe0))) return {};
  return parse_list_entry(fmt::format("{}-{}", first, cell));
}

std::vector<Prefix> read_count(const IpAddress& first, std::string_view cell) {
  const std::optional<std::uint32_t> count = read_number(cell);
  if (!count || *count == 0) return {};
  if (!first.is_v4()) return read_length(first, cell);
  if (*count - 1 > UINT32_MAX - first.v4()) return {};
  return parse_list_entry(first.to_string() + "-" + IpAddress::from_v4(first.v4() + *count - 1).to_string());
}

}  // namespace

std::vector<Prefix> read_extent(std::string_view first, std::string_view cell, Extent extent) {
  if (cell.empty()) return parse_list_entry(first);
  if (extent == Extent::last) return read_last(first, cell);
  if (const auto address = IpAddress::parse(first))
    return extent == Extent::length ? read_length(*address, cell) : read_count(*address, cell);
  // An entry that has its own length must agree.
  const auto prefix = Prefix::parse(first);
  const bool agrees =
      prefix && read_extent(prefix->address().to_string(), cell, extent) == std::vector{*prefix};
  return agrees ? std::vector{*prefix} : std::vector<Prefix>();
}

Fit fit_of(std::string_view first, std::string_view cell, Extent extent) {
  if (cell.empty()) return Fit::single;
  const std::vector<Prefix> entry = read_extent(first, cell, extent);
  if (entry.empty()) return Fit::none;
  if (entry == parse_list_entry(first)) return Fit::single;
  // The registries also give out runs of /24s.
  const bool is_run = extent == Extent::count &&
                      std::ranges::all_of(entry, [](const Prefix& part) { return part.length() <= 24; });
  const Prefix& network = entry.front();
  const bool is_network =
      network.address() == IpAddress::parse(first) && network.length() >= kShortestNetwork &&
      network.length() <= network.address().bit_count() - (extent == Extent::length ? 1 : 2);
  return is_network && (entry.size() == 1 || is_run) ? Fit::network : Fit::loose;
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

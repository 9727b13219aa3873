#include "rules/list_entry.hpp"

#include <absl/numeric/int128.h>

#include <array>
#include <bit>

#include "base/error.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

using Number = absl::uint128;

Number to_number(const IpAddress& address) {
  Number number = 0;
  for (const std::uint8_t byte : address.bytes()) number = (number << 8) | byte;
  return number;
}

IpAddress to_address(Number number, int bits) {
  std::array<std::uint8_t, 16> bytes{};
  for (int i = bits / 8 - 1; i >= 0; --i, number >>= 8) bytes[i] = static_cast<std::uint8_t>(number);
  return IpAddress::from_bytes(ByteView(bytes).first(bits / 8));
}

Number host_mask(int host_bits) {
  return host_bits == 128 ? absl::Uint128Max() : (Number{1} << host_bits) - 1;
}

std::optional<Prefix> parse_prefix(std::string_view text) {
  text = trim(text);
  const size_t slash = text.find('/');
  const auto mask = slash == std::string_view::npos ? std::nullopt : IpAddress::parse(text.substr(slash + 1));
  if (!mask) return Prefix::parse(text);
  const auto address = IpAddress::parse(text.substr(0, slash));
  if (!address || !address->is_v4() || !mask->is_v4()) return std::nullopt;
  const int length = std::countl_one(mask->v4());
  if (std::popcount(mask->v4()) != length) return std::nullopt;
  return Prefix(*address, length);
}

std::vector<Prefix> parse_range(std::string_view from_text, std::string_view to_text) {
  const auto from = parse_prefix(from_text);
  const auto to = parse_prefix(to_text);
  if (!from || !to || from->address().is_v4() != to->address().is_v4()) return {};
  const int bits = from->address().bit_count();
  const Number last = to_number(to->address()) | host_mask(bits - to->length());
  std::vector<Prefix> prefixes;
  for (Number first = to_number(from->address()); first <= last; ++first) {
    int host_bits = bits;
    while ((first & host_mask(host_bits)) != 0 || (first | host_mask(host_bits)) > last) --host_bits;
    prefixes.emplace_back(to_address(first, bits), bits - host_bits);
    first |= host_mask(host_bits);
    if (first == last) break;
  }
  return prefixes;
}

}  // namespace

std::vector<Prefix> parse_list_entry(std::string_view text) {
  const size_t dash = text.rfind('-');
  if (dash == std::string_view::npos) {
    const auto prefix = parse_prefix(text);
    return prefix ? std::vector{*prefix} : std::vector<Prefix>{};
  }
  std::string_view from = text.substr(0, dash);
  const std::string_view to = text.substr(dash + 1);
  const bool may_have_label = to.find(':') == std::string_view::npos && !parse_prefix(from);
  if (may_have_label) from.remove_prefix(from.rfind(':') + 1);
  return parse_range(from, to);
}

void fail_entry(size_t line, std::string_view text) {
  if (text.empty()) throw InputError("line {} has nothing in the column of addresses", line);
  throw InputError("line {}: {} is not an address, a prefix or a range", line, quote(text));
}

void fail_cut(std::string_view evidence) {
  throw InputError("the file is cut short or damaged: {}", evidence);
}

void check_prefix_count(size_t count) {
  constexpr size_t kMaxPrefixes = 8'000'000;
  if (count > kMaxPrefixes) throw InputError("the list has over {} prefixes", kMaxPrefixes);
}

}  // namespace seawall::rules

// The extent of a list's entry, where a cell or field of its own gives it: a last address, netmask or length.
#pragma once

#include <string>
#include <string_view>

namespace seawall::rules {

constexpr std::string_view kSizeHeadings = " mask netmask prefixlength prefixlen ";
/// These may head something else, such as a packet's length.
constexpr std::string_view kVagueSizeHeadings = " cidr prefix bits len length masklen maskbits size ";

/// How many rows speak for and against a column of lengths. Any one may do so by chance.
struct LengthVotes {
  size_t like = 0;
  size_t unlike = 0;

  [[nodiscard]] bool suggest_lengths() const { return like > 0 && like >= unlike; }
};

/// The entry that two columns make: an address, and its last address, netmask or prefix length.
std::string join_entry(std::string_view first, std::string_view second);
/// Two addresses, or an address and a count, seldom make a network with no host bits by chance.
bool is_network(std::string_view first, std::string_view second);
/// Whether an address and the next cell could be a single address in a table of networks.
bool is_single(std::string_view first, std::string_view second);
/// Whether a heading is one of `names`, which have a space on each side, apart from words such as "address".
bool is_heading(std::string_view heading, std::string_view names);

}  // namespace seawall::rules

// The extent of a list's entry, where a cell or field of its own gives it.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::rules {

enum class Extent : std::uint8_t {
  length,  ///< A prefix length, or a netmask of 8 bits or more.
  last,    ///< The last address.
  count,   ///< The number of addresses. For IPv6 it is a length, as in the regional registries' files.
};
constexpr std::array kExtents = {Extent::length, Extent::last, Extent::count};

/// The entry that an address and a cell make, or none if the cell is no such extent. An empty one adds
/// nothing.
std::vector<Prefix> read_extent(std::string_view first, std::string_view cell, Extent extent);

enum class Fit : std::uint8_t {
  none,
  single,   ///< It says that the address stands alone.
  network,  ///< It makes a network that begins at the address, as unrelated cells seldom do.
  loose,    ///< It makes something else, such as the network that a host is in.
};
Fit fit_of(std::string_view first, std::string_view cell, Extent extent);

constexpr std::string_view kSizeHeadings = " mask netmask prefixlength prefixlen ";
/// These may head something else, such as a packet's length.
constexpr std::string_view kVagueSizeHeadings = " cidr prefix bits len length masklen maskbits size count ";
/// Whether a heading is one of `names`, which have a space on each side, apart from words such as "address".
bool is_heading(std::string_view heading, std::string_view names);

}  // namespace seawall::rules

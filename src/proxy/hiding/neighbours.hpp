// Tells an address from a date, an amount, a version or a longer address, by the words on either side.
#pragma once

#include <cstdint>
#include <string_view>

namespace seawall::proxy {

/// Four numbers that could be an IPv4 address, with the text around them.
struct Quad {
  std::string_view before;
  std::string_view after;
  std::uint32_t value = 0;
  char mark = '.';  ///< What joins them: a dot or a dash.
};

enum class Reading : std::uint8_t { address, address_or_identifier, something_else };

Reading read_neighbours(const Quad& quad);
/// Whether IPv6 groups that follow this text are only the end of an address.
bool continues_ipv6(std::string_view before, char mark);

}  // namespace seawall::proxy

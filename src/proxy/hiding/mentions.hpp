// Finds addresses in text, in the forms in which servers give them away.
#pragma once

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::proxy {

struct Mention {
  size_t offset = 0;
  size_t length = 0;
  IpAddress address;
  /// Its shape says that it is an address: 10.1.2.3, ip-10-1-2-3.internal, http://167838211/, a BIG-IP
  /// cookie. Others, such as 0a010203 or 10-1-2-3, are far more often an identifier that only reads as one.
  bool unmistakable = false;
};

/// In order. Doubtful ones may overlap the next, and an IPv4 address may have been written backwards.
std::vector<Mention> find_mentions(std::string_view text, bool with_ipv6);

}  // namespace seawall::proxy

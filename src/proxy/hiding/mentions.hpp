// Finds addresses in text, in the forms in which servers give them away: 10.1.2.3, also padded or in a
// reverse name; ip-10-1-2-3; http://167838211/; a BIG-IP cookie; ::ffff:a01:203; and IPv6, also with dashes
// or in a reverse name; each with escapes or without. A number or an identifier that only reads as an
// address, such as 167838211, 0a010203 or 10.001.002.003, is no mention.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>
#include <vector>

#include "base/address.hpp"

namespace seawall::proxy {

struct Mention {
  size_t offset = 0;
  size_t length = 0;
  IpAddress address;
  std::string_view mask;  ///< The null address in the same form, and no longer.
  /// As in web-10-1-2-3, where nothing but its place tells a host's name from an order's number.
  bool may_be_identifier = false;
};

/// Those for which `is_wanted`, in order and without overlaps.
std::vector<Mention> find_mentions(std::string_view text, bool with_ipv6,
                                   absl::FunctionRef<bool(const Mention&)> is_wanted);

/// How many bytes at the end of `text` could, with what follows, become a mention or the URL around one.
size_t undecided_tail(std::string_view text, bool with_ipv6);
/// It is never more than this, which is also all that a mention's meaning depends on, ahead or behind.
constexpr size_t kMentionReach = 512;

}  // namespace seawall::proxy

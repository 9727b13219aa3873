#include "announce/interfaces.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace seawall::announce {

// An interface opens with the code 1001. Its addresses follow, as in "\t192.0.2.1/24 (Preferred, scope
// univ)".
Interfaces::Interfaces(std::string_view reply) {
  size_t interface = 0;
  for (const auto line : absl::StrSplit(std::string(reply), '\n')) {
    if (absl::StartsWith(line, "1001-")) ++interface;
    const absl::string_view text = line.substr(line.find('\t') + 1);
    if (const auto address = IpAddress::parse(std::string(text.substr(0, text.find('/'))))) {
      held_.push_back({*address, interface,
                       absl::StrContains(text, "Preferred") && !absl::StrContains(text, "scope link") &&
                           !absl::StrContains(text, "scope host")});
    }
  }
}

const Interfaces::Held* Interfaces::find(std::string_view address) const {
  const auto parsed = IpAddress::parse(address);
  const auto found = std::ranges::find_if(held_, [&](const Held& one) { return one.address == parsed; });
  return found == held_.end() ? nullptr : &*found;
}

std::optional<IpAddress> Interfaces::beside(std::string_view address, Families family) const {
  const Held* known = find(address);
  if (known == nullptr) return std::nullopt;
  for (const Held& one : held_) {
    if (one.interface == known->interface && one.is_preferred && family_of(one.address) == family)
      return one.address;
  }
  return std::nullopt;
}

}  // namespace seawall::announce

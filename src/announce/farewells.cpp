#include "announce/farewells.hpp"

#include <utility>

namespace seawall::announce {

Announcements Farewells::soften(const config::Machine& site, Announcements wanted, bool holding,
                                Instant now) {
  const std::map<std::string, Heard> before = std::exchange(heard_, {});
  if (!holding) return wanted;
  for (const config::Neighbour& neighbour : site.neighbours) {
    Announcement& announcement = wanted[neighbour.name];
    if (announcement.announced) {
      heard_[neighbour.name] = {announcement};
    } else if (const auto last = before.find(neighbour.name); last != before.end()) {
      const Instant until = last->second.leaving_until.value_or(now + neighbour.bgp.graceful_shutdown_s * 1s);
      if (now >= until) continue;
      announcement = last->second.announcement;
      announcement.leaving = true;
      heard_[neighbour.name] = {announcement, until};
    }
  }
  return wanted;
}

std::optional<Instant> Farewells::next_end() const {
  std::optional<Instant> first;
  for (const auto& [neighbour, heard] : heard_) {
    if (heard.leaving_until && (!first || *heard.leaving_until < *first)) first = heard.leaving_until;
  }
  return first;
}

}  // namespace seawall::announce

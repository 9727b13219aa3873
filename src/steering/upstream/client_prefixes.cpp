#include "steering/upstream/client_prefixes.hpp"

#include <algorithm>

namespace seawall::steering {
namespace {

using Entry = std::pair<Prefix, ClientPrefixes::Seen>;

std::vector<Entry> busiest_first(const absl::btree_map<Prefix, ClientPrefixes::Seen>& seen) {
  std::vector<Entry> entries(seen.begin(), seen.end());
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(-entry.second.activity, entry.first); });
  return entries;
}

}  // namespace

void ClientPrefixes::record(std::span<const Arrivals> arrivals) {
  if (arrivals.empty()) return;
  for (auto& [prefix, about] : seen) about.activity *= Clients::kActivityKeptEachSecond;
  for (const Arrivals& some : arrivals) {
    Seen& about = seen[some.source.prefix];
    about = {about.activity + some.count, some.link};
  }
  if (seen.size() <= kMaxPrefixes) return;
  const std::vector<Entry> entries = busiest_first(seen);
  seen = {entries.begin(), entries.begin() + kMaxPrefixes * 3 / 4};
}

std::vector<ClientPrefixes::List> ClientPrefixes::lists(const Layout& layout,
                                                        const std::vector<size_t>& sizes) const {
  const std::vector<Entry> entries = busiest_first(seen);
  std::vector<List> lists(layout.links.size());
  const auto add = [&](LinkIndex link, const Prefix& prefix) {
    const bool fits = lists[link].prefixes.size() < sizes[link];
    if (fits) lists[link].prefixes.push_back(prefix);
    return fits;
  };
  std::vector<double> activities(lists.size());
  for (const auto& [prefix, about] : entries) {
    activities[about.link] += about.activity;
    if (!add(about.link, prefix)) lists[about.link].unlisted_share += about.activity;
  }
  for (const auto& [prefix, about] : entries) {
    for (const LinkIndex sibling : layout.siblings_of(about.link)) {
      if (sibling != about.link && layout.zone_of(sibling) == layout.zone_of(about.link))
        add(sibling, prefix);
    }
  }
  for (size_t link = 0; link < lists.size(); ++link) {
    std::ranges::sort(lists[link].prefixes);
    if (activities[link] > 0) lists[link].unlisted_share /= activities[link];
  }
  return lists;
}

}  // namespace seawall::steering

#include "steering/evidence/prepends.hpp"

#include <algorithm>

namespace seawall::steering {
namespace {

/// Whether both links were announced alike but for more prepends on the first, whenever the sighting was.
bool was_longer(LinkIndex link, LinkIndex other, const Sighting& seen, const Layout& layout,
                const History& history) {
  const Layout::Link& about = layout.links[link];
  if (about.neighbour != layout.links[other].neighbour || about.transit != layout.links[other].transit)
    return false;
  for (EpochNumber epoch = seen.first; epoch <= seen.last; ++epoch) {
    const ExportActions& actions = history.epochs[epoch - history.oldest].actions;
    if (actions[link] == ExportAction::withdraw || actions[link] <= actions[other]) return false;
  }
  return true;
}

}  // namespace

std::vector<std::optional<bool>> who_heeds_prepends(const Layout& layout, const History& history,
                                                    const Clients& clients) {
  constexpr int kLeastLead = 3;  // A few clients alternate between their best route and the next.
  std::vector<int> votes(layout.neighbours.size());
  for (const auto& [source, network] : clients.networks) {
    std::optional<LinkIndex> before;
    for (const Sighting& seen : network.sightings) {
      if (seen.first < history.oldest) continue;
      const auto is_shorter = [&](LinkIndex other) {
        return was_longer(seen.link, other, seen, layout, history);
      };
      int& vote = votes[layout.links[seen.link].neighbour];
      vote -= std::ranges::any_of(layout.siblings_of(seen.link), is_shorter) ? 1 : 0;
      vote += before && was_longer(*before, seen.link, seen, layout, history) ? 1 : 0;
      before = seen.link;
    }
  }
  std::vector<std::optional<bool>> heeds(votes.size());
  for (size_t neighbour = 0; neighbour < heeds.size(); ++neighbour) {
    if (std::abs(votes[neighbour]) >= kLeastLead) heeds[neighbour] = votes[neighbour] > 0;
  }
  return heeds;
}

}  // namespace seawall::steering

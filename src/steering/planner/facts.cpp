#include "steering/planner/facts.hpp"

#include <algorithm>

namespace seawall::steering {
namespace {

static_assert(kMaxEpochs <= kLanes);

constexpr double kChokedBelow = 0.35;  // Of packets that pass.
constexpr double kSightingCost = 3;
// Silence weighs less than a sighting, because the network's clients may simply have left.
constexpr double kLeastMissing = 2;
constexpr double kCostPerMissing = 0.6;
constexpr double kMostSilenceCost = 2;

Lanes lanes_of(const History& history, EpochNumber first, EpochNumber last) {
  Lanes lanes{};
  for (EpochNumber epoch = first; epoch <= last; ++epoch) lanes[epoch - history.oldest] = -1;
  return lanes;
}

}  // namespace

Facts gather_facts(const Worlds& worlds, const Situation& situation) {
  const History& history = situation.history;
  Facts facts{std::vector<std::vector<Fact>>(worlds.graph.nodes.size()),
              std::vector<bool>(worlds.graph.link_count + 1)};
  for (size_t link = 0; link < worlds.graph.link_count && !situation.loads.empty(); ++link)
    facts.choked[link + 1] = situation.loads.newest().passed_share(*situation.layout, link) < kChokedBelow;
  const bool any_choked = std::ranges::count(facts.choked, true) > 0;
  const Lanes in_force = lanes_of(history, history.epoch_at(situation.now - situation.settling),
                                  history.epoch_at(situation.now));

  for (const Sender& sender : worlds.senders) {
    if (sender.seen == nullptr) continue;
    std::vector<Fact>& own = facts.by_node[sender.node];
    if (any_choked && sender.seen->missing > kLeastMissing)
      own.push_back(
          {in_force, std::nullopt, std::min(kMostSilenceCost, kCostPerMissing * sender.seen->missing)});
    for (const Sighting& sighting : sender.seen->sightings) {
      if (sighting.first >= history.oldest)
        own.push_back({lanes_of(history, sighting.first, sighting.last), sighting.link, kSightingCost});
    }
  }
  return facts;
}

}  // namespace seawall::steering

// A distant router cannot tell our sites apart. It damps the AS path that each of its own neighbours gives
// it, and so adds up the changes from all sites. That does no harm while it has one path left. We cannot know
// which transits damp, so each world replays the recent announcements to see how near every transit is to
// losing its last.
#include <ranges>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {
namespace {

/// A new path arrives as about two updates, while routers on the way try others.
constexpr float kPointsPerChange = 1000;
constexpr auto kSuppressAbove = static_cast<float>(FlapPenalty::kSuppressAbove.cisco);

// The chance that an offer is of no use to its transit after this plan.
constexpr float kDoubtOfSafeOffer = 0.1F;
constexpr float kDoubtOfPeer = 0.3F;
constexpr float kDoubtOfOfferAtStake = 0.5F;

/// Of cutting off every transit. A flood that moves takes back what a plan gains, so then hardly any gain is
/// worth it.
constexpr float kCutOffCost = 1.2F;
constexpr float kCutOffCostIfMoving = 8;
/// Of that, for a change that only brings the loss of a path nearer.
constexpr float kLookAhead = 0.05F;

constexpr NodeIndex kNowhere = UINT32_MAX;

/// One node in one world, after the announcements that have been replayed so far.
struct Path {
  std::uint64_t id = 0;  ///< Equal for equal AS paths, and 0 for no route.
  NodeIndex next = kNowhere;
  float penalty = 0;
};
using Paths = std::vector<std::array<Path, kLanes>>;

void replay(const RouteGraph& graph, const ExportActions& actions, float weight, Paths& paths) {
  const Routes routes(graph, actions);
  for (NodeIndex node = 0; node < graph.nodes.size(); ++node) {
    if (graph.nodes[node].listeners.empty()) continue;
    Lanes best_keys = every_lane(kUnusableKey);
    std::array<NodeIndex, kLanes> nexts{};
    for (const RouteGraph::Offer& offer : graph.nodes[node].offers) {
      const Lanes keys = routes.key_of(graph.nodes[node], offer);
      for (size_t world = 0; world < kLanes; ++world) {
        if (keys[world] < best_keys[world]) nexts[world] = offer.from;
      }
      best_keys = __builtin_elementwise_min(keys, best_keys);
    }
    for (size_t world = 0; world < kLanes; ++world) {
      Path now;
      if (routes[node].link[world] != kNoRoute && node < graph.link_count) {
        now.id = 1 + routes[node].hops[world];
      } else if (routes[node].link[world] != kNoRoute) {
        now.next = nexts[world];
        now.id = (paths[now.next][world].id * 0x9e3779b97f4a7c15 + 2 * std::uint64_t{node}) | 1;
      }
      Path& path = paths[node][world];
      now.penalty = path.penalty + (path.id != 0 && path.id != now.id ? weight * kPointsPerChange : 0);
      path = now;
    }
  }
}

Paths replay_history(const RouteGraph& graph, const Situation& situation) {
  Paths paths(graph.nodes.size());
  for (const Epoch& epoch : situation.history.sent) {
    const double half_lives = to_seconds(situation.now - epoch.began) / to_seconds(FlapPenalty::kHalfLife);
    replay(graph, epoch.actions, static_cast<float>(std::exp2(-half_lives)), paths);
  }
  return paths;
}

}  // namespace

void price_path_changes(Worlds& worlds, const Situation& situation) {
  const RouteGraph& graph = worlds.graph;
  const Paths paths = replay_history(graph, situation);
  std::vector<bool> is_transit(graph.nodes.size());
  for (const NodeIndex node : worlds.transits) is_transit[node] = true;
  worlds.path_prices.assign(graph.nodes.size(), {});

  const float cost = (situation.loads.is_moving() ? kCutOffCostIfMoving : kCutOffCost) /
                     static_cast<float>(worlds.transits.size());
  // Shaping leaves each path one change for the flood.
  const float needed = kPointsPerChange * (situation.goal == Goal::shape ? 2 : 1);

  for (size_t world = 0; world < kLanes; ++world) {
    const auto doubt_of = [&](const RouteGraph::Offer& offer) {
      const Path& path = paths[offer.from][world];
      if (offer.bias[world] == kAbsentBias || path.id == 0 || path.penalty > kSuppressAbove) return 1.0F;
      if (path.penalty + needed > kSuppressAbove) return kDoubtOfOfferAtStake;
      // A provider always has some route to give. Others may lose theirs to one withdrawal.
      return is_transit[offer.from] ? kDoubtOfSafeOffer : kDoubtOfPeer;
    };
    for (const NodeIndex transit : worlds.transits) {
      float all_lost = 1;
      for (const RouteGraph::Offer& offer : graph.nodes[transit].offers) all_lost *= doubt_of(offer);
      for (const RouteGraph::Offer& offer : graph.nodes[transit].offers) {
        const float doubt = doubt_of(offer);
        if (doubt < 1)
          worlds.path_prices[offer.from][world] +=
              cost * std::pow(all_lost / doubt, 1.5F) * (doubt == kDoubtOfOfferAtStake ? 1 : kLookAhead);
      }
    }
    // A path changes whenever any node on it chooses anew.
    for (NodeIndex node = graph.nodes.size(); node-- > graph.link_count;) {
      if (const NodeIndex next = paths[node][world].next; next != kNowhere && next >= graph.link_count)
        worlds.path_prices[next][world] += worlds.path_prices[node][world];
    }
  }
}

}  // namespace seawall::steering

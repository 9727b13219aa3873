// Fits one world at a time to the sightings, with an epoch in each lane. For each sighting that the world
// gets wrong it looks for the likeliest explanation, and keeps it if it mends more than it breaks. Changes
// of preference are tried first, and links that the atlas lacks only for what remains.
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {
namespace {

static_assert(kMaxEpochs <= kLanes);

// Costs are roughly the log-odds against a world that contradicts a fact, or against an explanation.
constexpr double kWrongFactCost = 3;
constexpr double kMissingLinkCost = 4;
constexpr double kMostCostToTry = 6;
constexpr double kMostCostToLookHigher = 3;

/// For one world. The mends that explain the most come early, since any of their facts finds
/// them.
constexpr size_t kMostOffersWeighed = 4'000'000;
constexpr size_t kMaxPathLength = 4;
constexpr int kLowestBias = -2 * kKeyPerRank;
constexpr int kHighestBias = 15'000;  // Still usable on the longest path.

/// The cost of supposing that an offer wins although its key is higher by `gap`.
double promotion_cost(int gap) {
  if (gap <= 0) return 0;
  return gap < kKeyPerRank / 2 ? std::min(2.6, 0.2 + gap / 20.0) : 3.5;
}

/// A sighting, with an epoch in each lane.
struct Fact {
  Lanes epochs{};  ///< All ones in the lanes where the link may have been used.
  std::int16_t link = 0;
};
using Facts = std::vector<std::vector<Fact>>;  ///< By node, the newest last.

Facts gather_facts(const Worlds& worlds, const History& history) {
  Facts facts(worlds.graph.nodes.size());
  for (const Sender& sender : worlds.senders) {
    if (sender.seen == nullptr) continue;
    for (const Sighting& sighting : sender.seen->sightings) {
      if (sighting.first < history.oldest) continue;
      Fact& fact = facts[sender.node].emplace_back(Fact{.link = static_cast<std::int16_t>(sighting.link)});
      for (EpochNumber epoch = sighting.first; epoch <= sighting.last; ++epoch)
        fact.epochs[epoch - history.oldest] = -1;
    }
  }
  return facts;
}

bool holds(const Fact& fact, const Route& route) {
  return any_lane((route.link == every_lane(fact.link)) & fact.epochs);
}

/// A chain of offers, from the sighted node up to one that already has the wanted link.
struct Explanation {
  struct Step {
    NodeIndex node = 0;
    size_t offer = 0;
  };
  absl::InlinedVector<Step, kMaxPathLength> steps;
  double cost = 0;
};

class Fitter {
 public:
  Fitter(Worlds& worlds, const Facts& facts, const Situation& situation, size_t world)
      : graph_(worlds.graph),
        facts_(facts),
        world_(world),
        random_(situation.seed + world, "fit"),
        routes_(graph_, world, actions_by_epoch(situation.history)),
        visited_(graph_.nodes.size()) {
    for (const Sender& sender : worlds.senders) {
      if (!facts_[sender.node].empty()) {
        sighted_.push_back(sender.node);
      } else if (graph_.nodes[sender.node].listeners.empty()) {
        routes_.neglect(sender.node);
      }
    }
  }

  void fit() {
    index_carriers();
    mend_each();
    index_carriers();
    for (const NodeIndex node : sighted_) {
      for (const Fact& fact : facts_[node]) {
        if (!holds(fact, routes_[node])) insist(node, fact, &fact == &facts_[node].back());
      }
    }
  }

 private:
  static std::vector<const ExportActions*> actions_by_epoch(const History& history) {
    std::vector<const ExportActions*> actions;
    actions.reserve(history.epochs.size());
    for (const Epoch& epoch : history.epochs) actions.push_back(&epoch.actions);
    return actions;
  }

  [[nodiscard]] double wrongness(NodeIndex node, const Route& route) const {
    double sum = 0;
    for (const Fact& fact : facts_[node]) sum += holds(fact, route) ? 0 : kWrongFactCost;
    return sum;
  }

  void mend_each() {
    std::vector<NodeIndex> order = sighted_;
    for (size_t left = order.size(); left > 1; --left) std::swap(order[left - 1], order[random_.below(left)]);
    for (const NodeIndex node : order) {
      if (offers_weighed_ > kMostOffersWeighed) return;
      for (const Fact& fact : facts_[node]) {
        if (!holds(fact, routes_[node]) && aim_at(fact) && !try_preferences(node)) try_link_upstream(node);
      }
    }
  }

  /// Picks an epoch to explain the fact in. False if the link was withdrawn in all of them.
  bool aim_at(const Fact& fact) {
    link_ = fact.link;
    for (lane_ = 0; lane_ < kLanes; ++lane_) {
      if (fact.epochs[lane_] != 0 && routes_[link_].link[lane_] == link_) return true;
    }
    return false;
  }

  [[nodiscard]] bool has_link(NodeIndex node) const { return routes_[node].link[lane_] == link_; }
  [[nodiscard]] int key_of(NodeIndex node, size_t offer) const {
    return routes_.key_of(graph_.nodes[node], graph_.nodes[node].offers[offer])[lane_];
  }
  [[nodiscard]] int best_key(NodeIndex node) const {
    int best = kUnusableKey;
    for (size_t offer = 0; offer < graph_.nodes[node].offers.size(); ++offer)
      best = std::min(best, key_of(node, offer));
    return best;
  }

  void explain(NodeIndex node, Explanation& so_far, std::vector<Explanation>& found) {
    const std::vector<RouteGraph::Offer>& offers = graph_.nodes[node].offers;
    const int best = best_key(node);
    offers_weighed_ += offers.size();
    const double cost = so_far.cost;
    for (size_t offer = 0; offer < offers.size(); ++offer) {
      const NodeIndex from = offers[offer].from;
      const bool arrives = has_link(from);
      if (!arrives && (so_far.steps.size() + 1 == kMaxPathLength || from < graph_.link_count)) continue;
      const int key = key_of(node, offer);
      so_far.cost = cost + promotion_cost(key - best);
      if (key >= kUnusableKey || so_far.cost > kMostCostToTry) continue;
      so_far.steps.push_back({node, offer});
      if (arrives) {
        found.push_back(so_far);
      } else if (so_far.cost <= kMostCostToLookHigher) {
        explain(from, so_far, found);
      }
      so_far.steps.pop_back();
    }
  }

  bool try_preferences(NodeIndex node) {
    Explanation so_far;
    std::vector<Explanation> found;
    explain(node, so_far, found);
    std::ranges::sort(found, {}, &Explanation::cost);
    for (const Explanation& explanation : found) {
      const Explanation::Step top = explanation.steps.back();
      if (failed_.contains(std::tuple(top.node, top.offer, lane_))) continue;
      double cost = 0;
      for (size_t step = explanation.steps.size(); step-- > 0;) cost += promote(explanation.steps[step]);
      if (keep_if_worth(cost)) return true;
      failed_.emplace(top.node, top.offer, lane_);
      break;
    }
    return false;
  }

  /// Supposes that one of the node's providers has a link that the atlas lacks.
  void try_link_upstream(NodeIndex node) {
    for (size_t offer = 0; offer < graph_.nodes[node].offers.size(); ++offer) {
      const NodeIndex provider = graph_.nodes[node].offers[offer].from;
      if (provider < graph_.link_count || key_of(node, offer) >= kUnusableKey || has_link(provider)) continue;
      if (!failed_.emplace(provider, SIZE_MAX - link_, lane_).second) continue;
      promote(add_missing_link(provider, node));
      if (keep_if_worth(kMissingLinkCost + promote({node, offer}))) return;
    }
  }

  /// Mends the fact at its own node. Where the network is now matters most, so that is kept at any cost.
  void insist(NodeIndex node, const Fact& fact, bool is_newest) {
    if (!aim_at(fact)) return;
    for (size_t offer = 0; offer < graph_.nodes[node].offers.size(); ++offer) {
      if (!has_link(graph_.nodes[node].offers[offer].from) || key_of(node, offer) >= kUnusableKey) continue;
      promote({node, offer});
      if (keep_if_worth(0)) return;
    }
    promote(add_missing_link(node, node));
    const bool has_customers = graph_.nodes[node].listeners.size() > 1;
    keep_if_worth(is_newest && !has_customers ? -1e9 : 0);
  }

  /// Gives the node an offer, absent as yet, from whichever carrier of the link best fits the witness's
  /// facts.
  Explanation::Step add_missing_link(NodeIndex node, NodeIndex witness) {
    std::pair<double, NodeIndex> best{1e9, link_};
    for (const NodeIndex carrier : carriers_[link_]) {
      if (carrier >= node || !has_link(carrier)) continue;
      const double cost = wrongness(witness, routes_[carrier]) -
                          std::log(graph_.nodes[carrier].listeners.size() / random_.exponential(1)) / 2;
      best = std::min(best, {cost, carrier});
    }
    const std::vector<RouteGraph::Offer>& offers = graph_.nodes[node].offers;
    const auto is_spare = [&](const RouteGraph::Offer& offer) {
      return offer.from == best.second && offer.bias[world_] == kAbsentBias;
    };
    const size_t index = std::ranges::find_if(offers, is_spare) - offers.begin();
    if (index == offers.size()) {
      graph_.add_offer(node, {every_lane(kAbsentBias), best.second});
      added_to_ = node;
    }
    return {node, index};
  }

  void index_carriers() {
    carriers_.assign(graph_.link_count, {});
    for (NodeIndex node = graph_.link_count; node < graph_.nodes.size(); ++node) {
      if (graph_.nodes[node].listeners.empty()) continue;
      for (size_t lane = 0; lane < kLanes; ++lane) {
        const std::int16_t link = routes_[node].link[lane];
        if (link != kNoRoute && (carriers_[link].empty() || carriers_[link].back() != node))
          carriers_[link].push_back(node);
      }
    }
  }

  /// Makes the offer just win, and returns the cost of supposing so.
  double promote(Explanation::Step step) {
    if (has_link(step.node)) return 0;
    RouteGraph::Offer& offer = graph_.nodes[step.node].offers[step.offer];
    if (!has_link(offer.from)) return 0;
    const int gap = key_of(step.node, step.offer) - best_key(step.node) + 1;
    if (gap > kKeyPerHop / 2 && offer.bias[world_] != kAbsentBias && random_.chance(0.5))
      demote_best(step.node);
    if (!has_link(step.node))
      set_bias(step, offer.bias[world_] - (key_of(step.node, step.offer) - best_key(step.node) + 1));
    return promotion_cost(gap);
  }

  /// Supposes that the offer which wins rests on a link that the atlas has wrong.
  void demote_best(NodeIndex node) {
    const auto offers = std::views::iota(size_t{0}, graph_.nodes[node].offers.size());
    const size_t best = std::ranges::min(offers, {}, [&](size_t offer) { return key_of(node, offer); });
    set_bias({node, best},
             std::min(kHighestBias, graph_.nodes[node].offers[best].bias[world_] + 2 * kKeyPerRank));
  }

  /// Keeps what has changed if it mends facts that are worth more than `cost`, and else undoes it.
  bool settle(double cost) {
    ++visit_;
    for (const Routes::Change& change : routes_.changes()) {
      if (facts_[change.node].empty() || std::exchange(visited_[change.node], visit_) == visit_) continue;
      cost += wrongness(change.node, routes_[change.node]) - wrongness(change.node, change.before);
    }
    if (cost < 0) {
      routes_.keep();
    } else {
      undo();
    }
    added_to_.reset();
    old_biases_.clear();
    return cost < 0;
  }

  bool keep_if_worth(double cost) {
    const auto promoted = old_biases_;
    if (!settle(cost)) return false;
    for (const auto& [step, old_bias] : promoted) widen_margin(step, old_bias);
    return true;
  }

  /// An offer that only just wins would lose to one more prepend. But one that had to make up a hop or more
  /// is often preferred whatever its length. So the margin is a guess, as wide as the facts allow.
  void widen_margin(Explanation::Step step, int old_bias) {
    const int bias = graph_.nodes[step.node].offers[step.offer].bias[world_];
    if (old_bias < bias) return;
    constexpr int kWidestTie = 25;
    int margin = static_cast<int>(random_.below(kWidestTie));
    if (old_bias - bias >= kKeyPerHop / 2)
      margin = random_.chance(0.5) ? kKeyPerRank / 2 : static_cast<int>(random_.below(kKeyPerHop * 3 / 2));
    set_bias(step, bias - margin);
    settle(-1e-6);
  }

  void set_bias(Explanation::Step step, int bias) {
    Lanes& biases = graph_.nodes[step.node].offers[step.offer].bias;
    old_biases_.emplace_back(step, +biases[world_]);
    biases[world_] = static_cast<std::int16_t>(std::max(kLowestBias, bias));
    routes_.reconsider(step.node);
    routes_.propagate();
    offers_weighed_ += routes_.offers_weighed();
  }

  void undo() {
    routes_.undo();
    for (const auto& [step, bias] : std::views::reverse(old_biases_))
      graph_.nodes[step.node].offers[step.offer].bias[world_] = bias;
    if (added_to_) {
      std::vector<RouteGraph::Offer>& offers = graph_.nodes[*added_to_].offers;
      graph_.nodes[offers.back().from].listeners.pop_back();
      offers.pop_back();
    }
  }

  RouteGraph& graph_;
  const Facts& facts_;
  size_t world_;
  Random random_;
  Routes routes_;
  std::vector<NodeIndex> sighted_;
  std::vector<std::vector<NodeIndex>> carriers_;  // By link: the nodes that pass it on in some epoch.
  absl::flat_hash_set<std::tuple<NodeIndex, size_t, size_t>> failed_;

  size_t offers_weighed_ = 0;

  std::int16_t link_ = 0;  // The fact being mended.
  size_t lane_ = 0;
  std::vector<std::pair<Explanation::Step, std::int16_t>> old_biases_;
  std::optional<NodeIndex> added_to_;
  std::vector<std::uint32_t> visited_;
  std::uint32_t visit_ = 0;
};

}  // namespace

void fit_routes(Worlds& worlds, const Situation& situation) {
  const Facts facts = gather_facts(worlds, situation.history);
  for (size_t world = 0; world < kLanes; ++world) Fitter(worlds, facts, situation, world).fit();
}

}  // namespace seawall::steering

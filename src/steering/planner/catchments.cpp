#include "steering/planner/catchments.hpp"

#include <bit>
#include <numeric>

namespace seawall::steering {
namespace {

constexpr size_t kWorkPerNode = 3;
constexpr size_t kWorkPerGain = 2;
constexpr size_t kFewOffers = 5;
constexpr std::int16_t kAlways = -1;

void insert(std::vector<std::uint64_t>& set, NodeIndex node) {
  set[node / 64] |= std::uint64_t{1} << node % 64;
}

LaneSet lanes_that_differ(Lanes a, Lanes b) {
  return static_cast<LaneSet>(__builtin_reduce_or((a != b) & Lanes{1, 2, 4, 8, 16, 32, 64, 128}));
}

}  // namespace

Catchments::Catchments(const Worlds& worlds, const ExportActions& actions)
    : link_count_(worlds.graph.link_count) {
  compact(worlds);
  choices_.resize(carried_.size());
  gained_.resize(carried_.size());
  gained_in_.resize(carried_.size());
  stale_.resize(carried_.size() / 64 + 1);
  gainers_.resize(stale_.size());
  for (NodeIndex node = nowhere() + 1; node < carried_.size(); ++node) {
    for (size_t world = 0; world < kLanes; ++world) carried_[nowhere()][world] += carried_[node][world];
  }
  std::vector<LinkAction> changes(link_count_);
  for (size_t link = 0; link < changes.size(); ++link) changes[link] = {link, actions[link]};
  apply(changes);
  keep();
  for (NodeIndex node = 0; node < watched_.size(); ++node) {
    if (auto& watched = watched_[node])
      *watched = {watched->prices, choices_[node].hops, choices_[node].offer};
  }
}

/// Leaves out the nodes that no sender routes through, and merges a sender that has one way only into that.
void Catchments::compact(const Worlds& worlds) {
  const std::vector<RouteGraph::Node>& all = worlds.graph.nodes;
  std::vector<bool> heard(all.size());
  std::vector<bool> sends(all.size());
  for (const Sender& sender : worlds.senders) sends[sender.node] = true;
  for (NodeIndex node = all.size(); node-- > link_count_;) {
    if (!heard[node] && !sends[node]) continue;
    for (const RouteGraph::Offer& offer : all[node].offers) heard[offer.from] = true;
  }

  std::vector<NodeIndex> numbers(all.size());
  std::iota(numbers.begin(), numbers.begin() + link_count_, 0);
  nodes_.resize(link_count_ + 1);
  std::vector<std::vector<Listener>> listeners(nodes_.size());
  for (NodeIndex node = link_count_; node < all.size(); ++node) {
    if (!heard[node] && !sends[node]) continue;
    const RouteGraph::Offer* only = all[node].offers.size() == 1 ? all[node].offers.data() : nullptr;
    if (!heard[node] && only != nullptr && only->from >= link_count_ &&
        !any_lane(only->bias == kAbsentBias)) {
      numbers[node] = numbers[only->from];
      continue;
    }
    numbers[node] = nodes_.size();
    nodes_.push_back({all[node].key_per_hop, static_cast<std::uint32_t>(offers_.size())});
    listeners.emplace_back();
    if (node < worlds.path_prices.size() && worlds.path_prices[node] != Amounts{}) {
      watched_.resize(nodes_.size());
      watched_.back() = Watched{worlds.path_prices[node]};
    }
    for (std::int16_t number = 0; const RouteGraph::Offer& offer : all[node].offers) {
      offers_.push_back({offer.bias, numbers[offer.from], offer.hops});
      listeners[numbers[offer.from]].push_back(
          {numbers[node], all[node].offers.size() <= kFewOffers ? kAlways : number++});
    }
  }
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    nodes_[node].first_listener = listeners_.size();
    listeners_.insert(listeners_.end(), listeners[node].begin(), listeners[node].end());
  }
  carried_.resize(nodes_.size());
  nodes_.push_back(
      {{}, static_cast<std::uint32_t>(offers_.size()), static_cast<std::uint32_t>(listeners_.size())});
  for (const Sender& sender : worlds.senders) {
    ByZone clients;
    clients.set(sender.zone, sender.client_share);
    for (size_t world = 0; world < kLanes; ++world)
      carried_[numbers[sender.node]][world] +=
          {sender.bits_per_s[world], sender.packets_per_s[world], clients};
  }
}

size_t Catchments::apply(std::span<const LinkAction> changes) {
  work_ = stale_.size();
  for (const auto& [link, action] : changes)
    put(link, every_lane(action == ExportAction::withdraw ? kNoRoute : static_cast<int>(action)),
        every_lane(kNoRoute), {});
  choose_downstream();
  carry_upstream();
  return work_;
}

void Catchments::choose_downstream() {
  for (size_t word = 0; word < stale_.size(); ++word) {
    while (stale_[word] != 0) {
      const NodeIndex node = word * 64 + std::countr_zero(stale_[word]);
      stale_[word] &= stale_[word] - 1;
      work_ += kWorkPerNode + nodes_[node + 1].first_offer - nodes_[node].first_offer;
      choose(node);
    }
  }
}

inline void Catchments::choose(NodeIndex node) {
  Choice best;
  Lanes number{};
  for (std::uint32_t index = nodes_[node].first_offer; index < nodes_[node + 1].first_offer; ++index) {
    const RouteGraph::Offer& offer = offers_[index];
    const Lanes heard = choices_[offer.from].hops;
    const Lanes key = key_of(offer.bias, heard + offer.hops, nodes_[node].key_per_hop, heard);
    const Lanes better = key < best.key;
    best.key = __builtin_elementwise_min(key, best.key);
    best.hops = better ? heard + offer.hops : best.hops;
    best.offer = better ? number : best.offer;
    number += 1;
  }
  put(node, __builtin_elementwise_min(best.hops, every_lane(kMaxHops)), best.offer, best.key);
}

/// Whether the offer was the listener's choice in some world, or would now be as good.
inline bool Catchments::may_sway(Listener listener, Lanes heard) const {
  const Node& node = nodes_[listener.node];
  const Choice& choice = choices_[listener.node];
  const RouteGraph::Offer& offer = offers_[node.first_offer + listener.offer];
  const Lanes key = key_of(offer.bias, heard + offer.hops, node.key_per_hop, heard);
  return any_lane((choice.offer == listener.offer) | (key <= choice.key));
}

/// A node that changes its way takes along what it carried before. What it gains or loses later follows.
inline void Catchments::put(NodeIndex node, Lanes hops, Lanes offer, Lanes key) {
  Choice& choice = choices_[node];
  if (!any_lane((hops ^ choice.hops) | (offer ^ choice.offer) | (key ^ choice.key))) return;
  const Choice& old = old_choices_.emplace_back(node, choice).second;
  choice = {hops, offer, key};
  for (unsigned lanes = lanes_that_differ(offer, old.offer); lanes != 0; lanes &= lanes - 1) {
    const size_t world = std::countr_zero(lanes);
    const Traffic carried = carried_[node][world];
    gain_of(next_hop(node, old.offer[world]), world) -= carried;
    gain_of(next_hop(node, choice.offer[world]), world) += carried;
  }
  if (!any_lane(hops ^ old.hops)) return;
  for (std::uint32_t index = nodes_[node].first_listener; index < nodes_[node + 1].first_listener; ++index) {
    const Listener listener = listeners_[index];
    ++work_;
    if (listener.offer == kAlways || may_sway(listener, hops)) insert(stale_, listener.node);
  }
}

inline Traffic& Catchments::gain_of(NodeIndex node, size_t world) {
  work_ += kWorkPerGain;
  insert(gainers_, node);
  gained_in_[node] |= 1U << world;
  return gained_[node][world];
}

void Catchments::carry_upstream() {
  for (size_t word = gainers_.size(); word-- > 0;) {
    while (gainers_[word] != 0) {
      const int bit = 63 - std::countl_zero(gainers_[word]);
      const NodeIndex node = word * 64 + bit;
      gainers_[word] ^= std::uint64_t{1} << bit;
      touched_.push_back(node);
      if (node <= nowhere()) {
        shifts_.push_back({node, gained_in_[node]});
        continue;
      }
      for_each_lane(gained_in_[node], [&](size_t world) {
        gain_of(next_hop(node, choices_[node].offer[world]), world) += gained_[node][world];
      });
    }
  }
}

/// Which of our sites a path ends at does not show in it, but the prepends do.
float Catchments::path_price_rise() const {
  float rise = 0;
  for (const auto& [node, old] : old_choices_) {
    if (node >= watched_.size() || !watched_[node]) continue;
    const Watched& watched = *watched_[node];
    const Choice& now = choices_[node];
    for_each_lane(lanes_that_differ(now.offer, old.offer) | lanes_that_differ(now.hops, old.hops),
                  [&](size_t world) {
                    const NodeIndex first = next_hop(node, watched.first_offer[world]);
                    const auto differs = [&](const Choice& choice) -> float {
                      const NodeIndex next = next_hop(node, choice.offer[world]);
                      return first < link_count_
                                 ? next >= link_count_ || choice.hops[world] != watched.first_hops[world]
                                 : next != first;
                    };
                    rise += watched.prices[world] * (differs(now) - differs(old));
                  });
  }
  return rise;
}

void Catchments::keep() {
  for (const NodeIndex node : touched_)
    for_each_lane(gained_in_[node], [&](size_t world) { carried_[node][world] += gained_[node][world]; });
  forget();
}

void Catchments::undo() {
  for (const auto& [node, choice] : old_choices_) choices_[node] = choice;
  forget();
}

void Catchments::forget() {
  for (const NodeIndex node : touched_)
    for_each_lane(std::exchange(gained_in_[node], 0), [&](size_t world) { gained_[node][world] = {}; });
  old_choices_.clear();
  touched_.clear();
  shifts_.clear();
}

}  // namespace seawall::steering

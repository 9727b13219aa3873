#include "ledger/membership/seating.hpp"

#include "base/random.hpp"

namespace seawall::ledger {
namespace {

/// A tenth over the mean. A closer limit would move more ranges whenever a node is added or deleted.
size_t most_ranges(const Seats::Pool& pool) {
  const size_t places = pool.seats * kRangeCount;
  const size_t nodes = std::max<size_t>(pool.nodes.size(), 1);
  return std::max(places * 11 / 10 / nodes, (places + nodes - 1) / nodes);
}

ByRange<std::vector<NodeId>> rank(const Seats::Pool& pool) {
  std::vector<std::tuple<std::uint64_t, Range, NodeId>> draws;
  draws.reserve(pool.nodes.size() * kRangeCount);
  for (const NodeId node : pool.nodes) {
    for (Range range = 0; range < kRangeCount; ++range)
      draws.emplace_back(Random(node.value * kRangeCount + range)(), range, node);
  }
  std::ranges::sort(draws);

  const size_t most = most_ranges(pool);
  ByRange<std::vector<NodeId>> rankings;
  ByRange<size_t> seated{};
  std::map<NodeId, size_t> loads;
  for (const auto& [draw, range, node] : draws) {
    std::vector<NodeId>& ranking = rankings[range];
    const bool is_seated = seated[range] < pool.seats && loads[node] < most;
    ranking.insert(is_seated ? ranking.begin() + seated[range]++ : ranking.end(), node);
    if (is_seated) ++loads[node];
  }
  return rankings;
}

}  // namespace

Seating::Seating(const Seats& seats) {
  for (const Seats::Pool& pool : seats.pools()) pools_.push_back({pool.seats, rank(pool)});
}

std::vector<NodeId> Seating::place(Range range, const std::function<bool(NodeId)>& can_vote) const {
  std::vector<NodeId> voters;
  for (const Pool& pool : pools_) {
    const size_t end = voters.size() + pool.seats;
    for (const NodeId node : pool.rankings[range]) {
      if (voters.size() < end && can_vote(node)) voters.push_back(node);
    }
  }
  std::ranges::sort(voters);
  return voters;
}

}  // namespace seawall::ledger

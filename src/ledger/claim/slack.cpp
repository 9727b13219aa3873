#include "ledger/claim/slack.hpp"

namespace seawall::ledger {
namespace {

/// A nearer voter's vote is needed, so the rest is left for its disk. A further one only stands in.
constexpr int kPartsOfSlack = 3;
constexpr Duration kLongestHold = 40ms;
/// Less would only make a batch miss the flush that is coming anyway.
constexpr Duration kLeastSlack = 12ms;

/// The least over all ranges. While a range lacks a quorum, or changes its voters, none of them has any.
absl::flat_hash_map<NodeId, Duration> holds_of_voters(const Layout& layout,
                                                      const Slack::RoundTripTo& round_trip_to) {
  absl::flat_hash_map<NodeId, Duration> least;
  for (const Range range : layout.samples()) {
    std::vector<std::pair<Duration, NodeId>> nearest;
    for (const NodeId voter : layout.voters(range)) {
      if (const auto round_trip = round_trip_to(voter)) nearest.emplace_back(*round_trip, voter);
    }
    std::ranges::sort(nearest);
    const Term& term = layout.open_term(range);
    const bool is_plain = term.quorum > 0 && term.quorum <= nearest.size() &&
                          term.members.size() == layout.voters(range).size();
    for (const auto& [round_trip, voter] : nearest) {
      const Duration beyond = is_plain ? round_trip - nearest[term.quorum - 1].first : Duration();
      Duration& known = least.try_emplace(voter, kLongestHold).first->second;
      known = abs(beyond) < kLeastSlack ? 0ms : std::min(known, std::max(beyond, -beyond / kPartsOfSlack));
    }
  }
  return least;
}

}  // namespace

void Slack::survey(const Layout& layout, const RoundTripTo& round_trip_to) {
  auto before = std::exchange(cadences_, {});
  for (const auto& [voter, hold] : holds_of_voters(layout, round_trip_to)) {
    if (hold == 0ms) continue;
    Cadence& cadence = before.try_emplace(voter, hold).first->second;
    cadence.set_period(hold);
    cadences_.emplace(voter, cadence);
  }
}

std::optional<Instant> Slack::take_turn(NodeId voter, Instant now) {
  const auto found = cadences_.find(voter);
  if (found == cadences_.end()) return std::nullopt;
  if (now < found->second.next()) return found->second.next();
  found->second.beat(now);
  return std::nullopt;
}

}  // namespace seawall::ledger

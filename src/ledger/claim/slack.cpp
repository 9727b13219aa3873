#include "ledger/claim/slack.hpp"

namespace seawall::ledger {
namespace {

/// The rest is left for its disk, or for standing in when another voter is slow.
constexpr int kPartsOfSlack = 3;
constexpr Duration kLongestHold = 40ms;
/// Less would only make a batch miss the flush that is coming anyway.
constexpr Duration kShortestHold = 4ms;

/// The least over all ranges. While a range lacks a quorum, or changes its voters, none of them has any.
absl::flat_hash_map<NodeId, Duration> slack_of_voters(const Layout& layout,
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
      const Duration slack = is_plain ? abs(round_trip - nearest[term.quorum - 1].first) : Duration();
      Duration& known = least.try_emplace(voter, slack).first->second;
      known = std::min(known, slack);
    }
  }
  return least;
}

}  // namespace

void Slack::survey(const Layout& layout, const RoundTripTo& round_trip_to) {
  auto before = std::exchange(cadences_, {});
  for (const auto& [voter, slack] : slack_of_voters(layout, round_trip_to)) {
    const Duration hold = std::min(slack / kPartsOfSlack, kLongestHold);
    if (hold < kShortestHold) continue;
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

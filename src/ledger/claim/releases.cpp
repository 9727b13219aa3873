#include "ledger/claim/releases.hpp"

#include "ledger/wire.hpp"

namespace seawall::ledger {

void Releases::await(const Ticket& ticket) {
  if (ticket.holders.empty()) return ticket.holds->end_one();
  awaited_[ticket.attempt.number] = {ticket.holds, ticket.holders, range_of(ticket.attempt.key)};
}

void Releases::confirm(NodeId voter, std::string_view updates, const Layout& layout) {
  if (empty()) return;
  while (const auto update = take_item(updates)) {
    const Attempt& attempt = update->attempt;
    const auto found = awaited_.find(attempt.number);
    if (found == awaited_.end() || attempt.owner_run != owner_run_ || attempt.holds_key()) continue;
    Release& release = found->second;
    release.confirmed.push_back(voter);
    const auto has_it = [&](NodeId one) { return std::ranges::count(release.confirmed, one) > 0; };
    const Term& term = layout.open_term(range_of(attempt.key));
    if (std::ranges::all_of(release.holders, has_it) ||
        std::cmp_greater_equal(std::ranges::count_if(term.members, has_it, &Member::node), term.quorum))
      awaited_.extract(found).mapped().holds->end_one();
  }
}

void Releases::tick(const std::function<bool(NodeId, Range)>& is_lost) {
  absl::erase_if(awaited_, [&](auto& awaited) {
    Release& release = awaited.second;
    const auto is_missed = [&](NodeId holder) {
      return is_lost(holder, release.range) && std::ranges::count(release.confirmed, holder) == 0;
    };
    if (++release.ticks < kPatienceTicks && std::ranges::none_of(release.holders, is_missed)) return false;
    release.holds->is_stuck = true;
    release.holds->end_one();
    return true;
  });
}

}  // namespace seawall::ledger

#include "rollout/lineage.hpp"

namespace seawall::rollout {
namespace {

/// Every write of the state carries them. A node that is further behind is judged by its number alone.
constexpr int kSpellsKept = 32;
constexpr int kStandstillsKept = 8;

bool was_just_founded(const store::Epoch& epoch) {
  return epoch.founded_ms != 0 && epoch.founded_ms == epoch.resumed_ms;
}

}  // namespace

store::Term term_of(const stored::State& state, Version version) {
  store::Term term;
  for (const stored::Spell& spell : state.spells()) {
    if (spell.first_version() <= version.value) term = {spell.term()};
  }
  return term;
}

void note_term(stored::State& state, store::Term term) {
  if (term_of(state, {state.head()}) == term) return;
  if (state.spells_size() >= kSpellsKept) state.mutable_spells()->DeleteSubrange(0, 1);
  stored::Spell& spell = *state.add_spells();
  spell.set_first_version(state.head());
  spell.set_term(term.value);
}

bool is_checked(const stored::State& state, store::Term first_term) {
  // After a clock has gone back, terms may be far above the next first term.
  return first_term.value == 0 || state.checked_in_term() == first_term.value;
}

void note_checked(stored::State& state, store::Term first_term) {
  state.set_checked_in_term(first_term.value);
  state.set_withheld_from(0);
}

void note_standstill(stored::State& state, rules::Standstill standstill) {
  auto& all = *state.mutable_standstills();
  for (; !all.empty() && all.rbegin()->until_unix_s() >= standstill.from; all.RemoveLast())
    standstill.from = std::min(standstill.from, all.rbegin()->from_unix_s());
  if (all.size() >= kStandstillsKept) all.DeleteSubrange(0, 1);
  stored::Standstill& added = *all.Add();
  added.set_from_unix_s(standstill.from);
  added.set_until_unix_s(standstill.until);
}

void Claims::set_members(std::vector<NodeId> sites, Roster gateways) {
  sites_ = std::move(sites);
  gateways_ = std::move(gateways);
}

void Claims::hear(NodeId node, const wire::Ask& ask) {
  const bool has_rules = !ask.is_unproven() && (ask.received() != 0 || ask.once_received() != 0);
  const bool came_with_rules = claims_.contains(node) ? claims_[node].came_with_rules : has_rules;
  claims_[node] = {{{ask.received()}, {ask.received_term()}},
                   {{ask.once_received()}, {ask.once_received_term()}},
                   ask.in_service(),
                   ask.has_unvouched_s() ? std::optional(ask.unvouched_s()) : std::nullopt,
                   came_with_rules};
}

Claims::Claim Claims::claim_of(NodeId node) const {
  const auto claim = claims_.find(node);
  return claim == claims_.end() ? Claim{} : claim->second;
}

bool Claims::are_enough(const stored::State& state) const {
  const bool was_just_forced = epoch_.replaces_another() && state.checked_in_term() < epoch_.founded_ms;
  const auto vouches = [&](NodeId site) {
    const Claim claim = claim_of(site);
    return claim.received.version != Version{} && (claim.in_service || !was_just_forced);
  };
  if (2 * static_cast<size_t>(std::ranges::count_if(sites_, vouches)) > sites_.size()) return true;
  const auto is_heard = [&](NodeId id) { return claims_.contains(id); };
  const size_t heard = std::ranges::count_if(gateways_, is_heard);
  const size_t with_rules =
      std::ranges::count_if(gateways_, [&](NodeId id) { return highest_at(id) != Version{}; });
  if (was_just_forced) return with_rules == gateways_.size();
  if (2 * heard <= gateways_.size() && 2 * with_rules < gateways_.size()) return false;
  if (heard == gateways_.size() || was_just_founded(epoch_)) return true;
  // What was acknowledged without these gateways had reached every site.
  return std::ranges::any_of(sites_, is_heard) &&
         std::ranges::none_of(sites_, [&](NodeId site) { return knows_more(site, state); });
}

bool Claims::are_proof(const stored::State& state) const {
  if (was_just_founded(epoch_) && !epoch_.replaces_another()) return true;
  const auto is_heard = [&](NodeId id) { return claims_.contains(id); };
  const auto objects = [&](NodeId id) { return knows_more(id, state); };
  const auto agrees = [&](NodeId id) { return claim_of(id).came_with_rules && !objects(id); };
  const auto heard = std::ranges::count_if(gateways_, is_heard);
  if (heard == std::ssize(gateways_) && std::ranges::all_of(sites_, is_heard)) return true;
  if (2 * heard <= std::ssize(gateways_) &&
      2 * std::ranges::count_if(gateways_, agrees) < std::ssize(gateways_))
    return false;
  return std::ranges::count_if(sites_, agrees) > std::ranges::count_if(sites_, objects);
}

bool Claims::is_foreign(Stamp stamp, const stored::State& state) const {
  if (stamp.version.value > state.head()) return true;
  if (stamp.version.value >= state.skipped_to()) {
    const bool was_withheld = state.withheld_from() != 0 && stamp.version.value >= state.withheld_from();
    return was_withheld || conflict(stamp.term, term_of(state, stamp.version));
  }
  // The snapshot at the skip replaces whatever came before it.
  const store::Term skipper = term_of(state, {state.skipped_to()});
  return precedes(skipper, stamp.term) && stamp.term < leader_;
}

bool Claims::knows_more(NodeId node, const stored::State& state) const {
  const Claim claim = claim_of(node);
  return is_foreign(claim.received, state) || is_foreign(claim.once_received, state);
}

bool Claims::has_strayed(NodeId node, const stored::State& state) const {
  if (std::ranges::count(gateways_, node) > 0) return knows_more(node, state);
  return is_foreign(claim_of(node).received, state);
}

bool Claims::show_loss(const stored::State& state) const {
  if (epoch_.replaces_another() && state.head() == 0) return true;
  const auto is_witness = [&](NodeId node) { return knows_more(node, state); };
  return std::ranges::any_of(gateways_, is_witness) ||
         2 * static_cast<size_t>(std::ranges::count_if(sites_, is_witness)) > sites_.size();
}

Version Claims::highest_at(NodeId node) const {
  const Claim claim = claim_of(node);
  return std::max(claim.received.version, claim.once_received.version);
}

bool Claims::know_of_any_standstill() const {
  const auto is_heard = [&](NodeId id) { return claims_.contains(id); };
  const auto tells = [](const auto& entry) { return entry.second.unvouched_s.has_value(); };
  return std::ranges::any_of(sites_, is_heard) &&
         (std::ranges::any_of(claims_, tells) ||
          (std::ranges::all_of(sites_, is_heard) && std::ranges::all_of(gateways_, is_heard)));
}

std::uint32_t Claims::standstill_s() const {
  std::optional<std::uint32_t> shortest;
  for (const auto& [node, claim] : claims_) {
    if (const auto told = claim.unvouched_s) shortest = std::min(shortest.value_or(*told), *told);
  }
  return shortest.value_or(0);
}

Version Claims::seen() const {
  Version seen = reached_by_majority(sites_, [&](NodeId site) { return highest_at(site); });
  for (const NodeId gateway : gateways_) seen = std::max(seen, highest_at(gateway));
  return seen;
}

}  // namespace seawall::rollout

#include "rollout/lineage.hpp"

namespace seawall::rollout {
namespace {

/// Every write of the state carries them. A node that is further behind is judged by its number alone.
constexpr int kSpellsKept = 32;

bool is_new_mesh(const store::Epoch& epoch) {
  return epoch.founded_ms != 0 && epoch.founded_ms == epoch.resumed_ms && !epoch.replaces_another();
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
                   ask.has_unvouched_s(),
                   came_with_rules};
}

Claims::Claim Claims::claim_of(NodeId node) const {
  const auto claim = claims_.find(node);
  return claim == claims_.end() ? Claim{} : claim->second;
}

std::vector<NodeId> Claims::unheard() const {
  std::vector<NodeId> nodes = gateways_;
  nodes.insert(nodes.end(), sites_.begin(), sites_.end());
  std::erase_if(nodes, [this](NodeId node) { return claims_.contains(node); });
  return nodes;
}

// An acknowledged version is known to most gateways, or has reached every site.
bool Claims::are_proof(const stored::State& state) const {
  if (is_new_mesh(epoch_) || unheard().empty()) return true;
  const auto has_followed = [&](NodeId node) {
    const Claim claim = claim_of(node);
    return claim.came_with_rules && claim.was_vouched && !knows_more(node, state);
  };
  const bool gateways_know = 2 * std::ranges::count_if(gateways_, has_followed) >= std::ssize(gateways_);
  return std::ranges::any_of(sites_, [&](NodeId site) {
    return has_followed(site) && (gateways_know || claim_of(site).in_service);
  });
}

bool Claims::are_enough(const stored::State& state) const {
  const auto most = [](const std::vector<NodeId>& nodes, const auto& is_meant) {
    return 2 * std::ranges::count_if(nodes, is_meant) > std::ssize(nodes);
  };
  if (is_new_mesh(epoch_)) return most(gateways_, [&](NodeId node) { return claims_.contains(node); });
  if (!are_proof(state)) return false;
  const bool was_just_forced = epoch_.replaces_another() && state.checked_in_term() < epoch_.founded_ms;
  return !was_just_forced || most(sites_, [&](NodeId site) { return claim_of(site).in_service; }) ||
         std::ranges::all_of(gateways_, [&](NodeId gateway) { return highest_at(gateway) != Version{}; });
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
  const auto sites = std::ranges::count_if(sites_, is_witness);
  const bool is_in_doubt = !is_checked(state, {epoch_.resumed_ms}) && state.skipped_to() < epoch_.resumed_ms;
  return std::ranges::any_of(gateways_, is_witness) || 2 * sites > std::ssize(sites_) ||
         (sites > 0 && is_in_doubt);
}

Version Claims::highest_at(NodeId node) const {
  const Claim claim = claim_of(node);
  return std::max(claim.received.version, claim.once_received.version);
}

Version Claims::seen() const {
  Version seen = reached_by_majority(sites_, [&](NodeId site) { return highest_at(site); });
  for (const NodeId gateway : gateways_) seen = std::max(seen, highest_at(gateway));
  return seen;
}

}  // namespace seawall::rollout

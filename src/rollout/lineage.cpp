#include "rollout/lineage.hpp"

namespace seawall::rollout {
namespace {

/// Every write of the state carries them. A node that is further behind is judged by its number alone.
constexpr int kSpellsKept = 32;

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

void Claims::set_members(std::vector<NodeId> sites, Roster gateways) {
  sites_ = std::move(sites);
  gateways_ = std::move(gateways);
}

void Claims::hear(NodeId node, const wire::Ask& ask) {
  const auto [entry, is_first] = claims_.try_emplace(node);
  Claim& claim = entry->second;
  claim.received = {{ask.received()}, {ask.received_term()}};
  claim.once_received = {{ask.once_received()}, {ask.once_received_term()}};
  claim.in_service = ask.in_service();
  if (!is_first) return;
  claim.came_with_rules = !ask.is_unproven() && (ask.received() != 0 || ask.once_received() != 0);
  claim.came_vouched = claim.came_with_rules && ask.has_unvouched_s();
  claim.came_with_lease = ask.in_service();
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
  return std::ranges::any_of(sites_, [&](NodeId site) { return claim_of(site).came_with_rules; }) &&
         std::ranges::none_of(sites_, [&](NodeId site) { return knows_more(site, state); });
}

// An acknowledged version is known to most gateways, or has reached every site.
bool Claims::are_proof(const stored::State& state) const {
  if ((was_just_founded(epoch_) && !epoch_.replaces_another()) || unheard().empty()) return true;
  const auto has_followed = [&](NodeId node) {
    return claim_of(node).came_vouched && !knows_more(node, state);
  };
  const bool gateways_know = 2 * std::ranges::count_if(gateways_, has_followed) >= std::ssize(gateways_);
  return std::ranges::any_of(sites_, [&](NodeId site) {
    return has_followed(site) && (gateways_know || claim_of(site).came_with_lease);
  });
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
  const bool is_in_doubt =
      state.proven_in_term() != epoch_.resumed_ms && state.skipped_to() < epoch_.resumed_ms;
  return std::ranges::any_of(gateways_, is_witness) || 2 * sites > std::ssize(sites_) ||
         (sites > 0 && is_in_doubt);
}

Version Claims::highest_at(NodeId node) const {
  const Claim claim = claim_of(node);
  return std::max(claim.received.version, claim.once_received.version);
}

std::optional<NodeId> Claims::newest_copy() const {
  Version newest{1};
  for (const auto& [node, claim] : claims_) newest = std::max(newest, highest_at(node));
  const auto found = std::ranges::find(gateways_, newest,
                                       [this](NodeId gateway) { return claim_of(gateway).received.version; });
  return found == gateways_.end() ? std::nullopt : std::optional(*found);
}

Version Claims::seen() const {
  Version seen = reached_by_majority(sites_, [&](NodeId site) { return highest_at(site); });
  for (const NodeId gateway : gateways_) seen = std::max(seen, highest_at(gateway));
  return seen;
}

}  // namespace seawall::rollout

#include "rollout/quorum_witness.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kReadPeriod = 75ms;
constexpr int kMaxReadsInFlight = 4;

}  // namespace

void QuorumWitness::tick(store::Term term, const Claims& claims, Instant now) {
  now_ = now;
  if (waiting_.empty() || now < next_read_ || reads_in_flight_ >= kMaxReadsInFlight) return;
  // Slow reads that began together would end together, and a lease would have to last through two of them.
  next_read_ = now + std::clamp(last_read_took_ / kMaxReadsInFlight, kReadPeriod, kLease / kMaxReadsInFlight);
  ++reads_in_flight_;
  read_state(store_, lifetime_.guard([this, term, claims, began = now,
                                      answers = std::exchange(waiting_, {})](const auto& state) mutable {
    --reads_in_flight_;
    if (!state) return;
    last_read_took_ = now_ - began;
    const bool is_known = is_checked(*state, store_.first_term()) || claims.are_enough(*state);
    const bool is_proven = state->proven_in_term() == store_.first_term().value || claims.are_proof(*state);
    const bool vouches = is_known && !state->on_hold() && !claims.show_loss(*state);
    for (auto& [to, answer] : answers) {
      answer.set_released(state->released());
      answer.set_released_term(term_of(*state, {state->released()}).value);
      answer.set_newest(state->head());
      answer.set_is_unproven(!is_proven);
      if (!vouches) answer.Clear();
      answer.set_leader_term(term.value);
      send_lease_datagram(mesh_, to, answer);
    }
  }));
}

}  // namespace seawall::rollout

#include "rollout/quorum_witness.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kReadPeriod = 75ms;
constexpr int kMaxReadsInFlight = 4;

}  // namespace

void QuorumWitness::tick(Version seen, Instant now) {
  if (waiting_.empty() || now < next_read_ || reads_in_flight_ >= kMaxReadsInFlight) return;
  next_read_ = now + kReadPeriod;
  ++reads_in_flight_;
  read_state(store_,
             lifetime_.guard([this, seen, answers = std::exchange(waiting_, {})](const auto& state) mutable {
               --reads_in_flight_;
               if (!state || state->on_hold() || state->head() < seen.value) return;
               for (auto& [to, answer] : answers) {
                 answer.set_released(state->released());
                 answer.set_newest(state->head());
                 send_lease_datagram(mesh_, to, std::move(answer));
               }
             }));
}

}  // namespace seawall::rollout

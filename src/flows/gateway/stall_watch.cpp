#include "flows/gateway/stall_watch.hpp"

#include <absl/container/flat_hash_set.h>

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Linux answers one probe in 500 ms.
constexpr Duration kVisitPeriod = 600ms;
/// Two minutes, the longest that TCP waits between tries.
constexpr int kMostVisits = 200;
/// With more flows than this allows, each is visited less often.
constexpr size_t kMostVisitsInATick = 2000;
/// TCP gets over a single loss by itself.
constexpr int kFirstNudge = 2;

constexpr Duration kSweepPeriod = 2s;
constexpr double kWeightOfAPacket = 1.0 / 8;
constexpr double kTroubledLoss = 0.5;
constexpr double kTroubledBackhaulLoss = 0.2;
/// For each sweep, so that a way which nobody takes any more is forgiven.
constexpr double kFading = 0.9;
constexpr double kNegligibleLoss = 0.05;

/// While any way is troubled, routes may take an idle flow there unseen. So each sweep also checks a slice of
/// all flows: a fifth, or less if that would be too many.
constexpr Duration kUnrest = 1min;
constexpr size_t kLeastSlices = 5;
constexpr size_t kLargestSlice = 4000;

}  // namespace

void StallWatch::note_heard(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.care == FlowState::Care::given_up) state.care = FlowState::Care::none;
  state.heard = true;
  if (losses_.contains(state.way)) weigh(state.way, 0);
  if (state.tracker.misses_bytes()) watch(flow, state, now);
}

void StallWatch::note_retransmission(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.care == FlowState::Care::given_up) return;
  weigh(state.way, 1);
  watch(flow, state, now);
}

void StallWatch::weigh(WayIn way, double loss) {
  double& average = losses_[way];
  average += kWeightOfAPacket * (loss - average);
}

void StallWatch::watch(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.care != FlowState::Care::none || state.tracker.has_ended()) return;
  state.care = FlowState::Care::watched;
  state.heard = false;
  visits_.push_back({.due = now + kVisitPeriod,
                     .flow = flow,
                     .id = state.id,
                     .received = state.tracker.received(),
                     .acknowledged = state.tracker.acknowledged()});
}

void StallWatch::tick(Instant now) {
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (site.reachable && site.id == mesh::principal_of(site.id)) {
      reachable_.insert(site.id);
      if (site.loss > kTroubledBackhaulLoss) suspects_.insert(site.id);
    } else {
      suspect(site.id);
    }
  }
  if (now >= next_sweep_) sweep(now);
  for (size_t count = 0; count < kMostVisitsInATick && !visits_.empty() && visits_.front().due <= now;
       ++count, visits_.pop_front()) {
    const Visit visit = visits_.front();
    const auto found = flows_.find(visit.flow);
    if (found == flows_.end() || found->second.id != visit.id) continue;
    FlowState& state = found->second;
    if (visit.number > kMostVisits) {
      state.care = FlowState::Care::given_up;
      state.tracker.forget_missing_bytes();
    } else if (attend(visit, state)) {
      visits_.push_back({now + kVisitPeriod, visit.flow, visit.id, visit.number + 1, state.tracker.received(),
                         state.tracker.acknowledged()});
    } else {
      state.care = FlowState::Care::none;
    }
  }
}

void StallWatch::sweep(Instant now) {
  next_sweep_ = now + kSweepPeriod;
  absl::flat_hash_set<WayIn> troubled;
  for (auto& [way, loss] : losses_) {
    if (loss > kTroubledLoss) troubled.insert(way);
    loss *= kFading;
  }
  absl::erase_if(losses_, [](const auto& entry) { return entry.second < kNegligibleLoss; });
  if (!troubled.empty() || !suspects_.empty()) unrest_until_ = now + kUnrest;
  if (now >= unrest_until_) return;
  const size_t slices = std::max(kLeastSlices, flows_.size() / kLargestSlice);
  slice_ = (slice_ + 1) % slices;
  for (auto& [flow, state] : flows_) {
    if (state.id.value % slices == slice_ || troubled.contains(state.way) ||
        suspects_.contains(state.way.site))
      watch(flow, state, now);
  }
  suspects_.clear();
}

bool StallWatch::attend(const Visit& visit, FlowState& state) {
  const Tracker& tracker = state.tracker;
  if (tracker.has_ended()) return false;
  const bool heard = std::exchange(state.heard, false);
  if (!heard) {
    ++counts_.probes;
    if (visit.number > 1) weigh(state.way, 1);
    router_.reply(state.way, probe_to_client(visit.flow, tracker.acknowledged() - 1, tracker.received()));
  }
  if (tracker.misses_bytes() && tracker.received() == visit.received && visit.number >= kFirstNudge) {
    ++counts_.nudges;
    router_.nudge(state.way, segment_from_client(visit.flow, packet::kAck, tracker.received()));
  }
  const bool answer_is_stuck =
      tracker.awaits_acknowledgement() && tracker.acknowledged() == visit.acknowledged;
  if (answer_is_stuck && heard)
    stack_.write(nudge_about(segment_to_client(visit.flow, packet::kAck, tracker.acknowledged(), 0)));
  return !heard || tracker.misses_bytes() || answer_is_stuck;
}

}  // namespace seawall::flows

#include "flows/gateway/stall_watch.hpp"

#include <absl/container/flat_hash_set.h>

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Linux answers one probe in 500 ms. This is every third tick, even if that comes a little early.
constexpr Duration kVisitPeriod = 550ms;
/// Two minutes, the longest that TCP waits between tries.
constexpr int kMostSilences = 200;
/// Of `max_connections`, for each visit and each nudge in a tick. With more flows in trouble than that
/// allows, each is seen to less often.
constexpr size_t kConnectionsPerVisit = 500;
/// That fit into a client's timeout.
constexpr int kMostDoublings = 8;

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
constexpr size_t kTicksOfWorkInASlice = 2;

}  // namespace

void StallWatch::note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment,
                            Instant now) {
  if (state.care == FlowState::Care::given_up) state.care = FlowState::Care::none;
  if (losses_.contains(state.way)) weigh(state.way, 0);
  if (state.tracker.misses_bytes()) watch(flow, state, now);
  if (state.is_nudged && !state.news.data) unwind_timer(flow, state, segment);
  state.news.anything = true;
  state.news.data |= !segment.payload.empty();
  state.news.all_clear |= state.tracker.is_all_clear(segment);
}

void StallWatch::note_late_start(const packet::Flow& flow, const FlowState& state,
                                 const packet::TcpPacket& first, Instant now) {
  if (now < unrest_until_ || losses_.contains(state.way)) unwind_timer(flow, state, first);
}

// The segment may be a late retransmission. Without timestamps its ACK measures no round trip, so the client
// would keep the doubled timer for its next loss, and by then nudges no longer shorten it.
void StallWatch::unwind_timer(const packet::Flow& flow, const FlowState& state,
                              const packet::TcpPacket& segment) {
  if (segment.options.timestamps || segment.payload.empty() || segment.sequence != state.tracker.received())
    return;
  for (int count = 0; count < kMostDoublings; ++count) nudge(flow, state);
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
  state.news = {};
  visits_.push_back({now + kVisitPeriod, flow, state.id, Stall(state.tracker, now)});
}

FlowState* StallWatch::find(const packet::Flow& flow, FlowId id) const {
  const auto found = flows_.find(flow);
  return found != flows_.end() && found->second.id == id ? &found->second : nullptr;
}

size_t StallWatch::budget_of_a_tick() const {
  return (settings_.max_connections + kConnectionsPerVisit - 1) / kConnectionsPerVisit;
}

std::vector<packet::Flow> StallWatch::tick(Instant now) {
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (site.reachable && site.id == mesh::principal_of(site.id)) {
      reachable_.insert(site.id);
      if (site.loss > kTroubledBackhaulLoss) suspects_.insert(site.id);
    } else {
      suspect(site.id);
    }
  }
  if (now >= next_sweep_) sweep(now);
  std::vector<packet::Flow> hopeless;
  for (size_t count = 0; count < budget_of_a_tick() && !visits_.empty() && visits_.front().due <= now;
       ++count, visits_.pop_front()) {
    Visit visit = visits_.front();
    FlowState* state = find(visit.flow, visit.id);
    if (state == nullptr) continue;
    const Outcome outcome = attend(visit, *state, now);
    if (outcome == Outcome::come_again) {
      visit.due = now + kVisitPeriod;
      ++visit.number;
      visits_.push_back(visit);
      continue;
    }
    state->care = outcome == Outcome::unheard ? FlowState::Care::given_up : FlowState::Care::none;
    if (outcome == Outcome::hopeless) hopeless.push_back(visit.flow);
  }
  counts_.hopeless += hopeless.size();
  nudge_clients();
  return hopeless;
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
  const size_t slices = std::max(kLeastSlices, flows_.size() / (kTicksOfWorkInASlice * budget_of_a_tick()));
  slice_ = (slice_ + 1) % slices;
  for (auto& [flow, state] : flows_) {
    if (state.id.value % slices == slice_ || troubled.contains(state.way) ||
        suspects_.contains(state.way.site))
      watch(flow, state, now);
  }
  suspects_.clear();
}

StallWatch::Outcome StallWatch::attend(Visit& visit, FlowState& state, Instant now) {
  Tracker& tracker = state.tracker;
  if (tracker.has_ended()) return Outcome::well;
  const FlowState::News news = std::exchange(state.news, {});
  // The client's own word outranks a gap that a forged segment made, once it can no longer be an overtaken
  // ACK.
  if (news.all_clear && !news.data && visit.stall.client_needs_nudging()) tracker.forget_missing_bytes();
  visit.stall.look(tracker, news.anything, now);
  if (visit.stall.is_hopeless(tracker, now)) return Outcome::hopeless;
  if (news.anything && !tracker.misses_bytes() && !visit.stall.answer_is_stuck()) return Outcome::well;

  visit.silences = news.anything ? 0 : visit.silences + 1;
  if (visit.silences > kMostSilences) return Outcome::unheard;
  if (!news.anything && visit.number > 1) weigh(state.way, 1);
  ++counts_.probes;
  router_.reply(state.way, probe_to_client(visit.flow, tracker.acknowledged() - 1, tracker.received()));
  if (visit.stall.client_needs_nudging() && !std::exchange(state.is_nudged, true))
    nudged_.emplace_back(visit.flow, visit.id);
  if (visit.stall.answer_is_stuck() && news.anything)
    stack_.write(nudge_about(segment_to_client(visit.flow, packet::kAck, tracker.acknowledged(), 0)));
  return Outcome::come_again;
}

// A tick is no longer than the shortest retransmission timer, so each doubling is undone before it counts.
void StallWatch::nudge_clients() {
  for (size_t left = std::min(nudged_.size(), budget_of_a_tick()); left > 0; --left, nudged_.pop_front()) {
    const auto [flow, id] = nudged_.front();
    FlowState* state = find(flow, id);
    if (state == nullptr) continue;
    state->is_nudged = state->tracker.misses_bytes() && !state->tracker.has_ended();
    if (!state->is_nudged) continue;
    nudge(flow, *state);
    nudged_.emplace_back(flow, id);
  }
}

void StallWatch::nudge(const packet::Flow& flow, const FlowState& state) {
  ++counts_.nudges;
  router_.nudge(state.way, segment_from_client(flow, packet::kAck, state.tracker.received()));
}

}  // namespace seawall::flows

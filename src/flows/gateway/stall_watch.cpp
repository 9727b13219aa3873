#include "flows/gateway/stall_watch.hpp"

#include "flows/segments.hpp"
#include "flows/witness.hpp"

namespace seawall::flows {
namespace {

/// Packets a second for each flow, when there is nothing else to do. A stall takes about that.
constexpr double kPacketRate = 10;
constexpr size_t kLeastFlows = 100;
/// The longest that TCP waits between tries. A client that is unheard for longer has probably gone.
constexpr Duration kLongestSilence = 2min;
/// That fit into a client's timeout.
constexpr int kMostDoublings = 8;
/// Within this, TCP mends a loss by itself and a busy gateway gets round to its work.
constexpr Duration kMoment = 1s;
/// With less than this unacknowledged, the congestion window holds nothing back.
constexpr std::uint32_t kLeastWindow = 4 * 1024;
/// For so long after trouble on any way, every flow is probed in turn.
constexpr Duration kUnrest = 1min;
constexpr std::uint64_t kSlices = StallWatch::kProbePeriod / StallWatch::kVisitPeriod;
/// A flow that is being nudged has all the help there is, and a probe can only show that it needs none.
constexpr std::uint64_t kSlicesOfTheNudged = 3 * kSlices;

Duration silence_of(const FlowState& state, Instant now) {
  return state.unanswered_since ? now - *state.unanswered_since : Duration();
}

bool ignores_probes(const FlowState& state, Instant now) {
  const Duration silence = silence_of(state, now);
  return silence >= StallWatch::kAnswerTime && silence < kLongestSilence;
}

}  // namespace

bool StallWatch::is_cut_off(const FlowState& state, Instant now) const {
  return ignores_probes(state, now) || losses_.is_full(state.way);
}

void StallWatch::note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment,
                            Instant now) {
  const bool was_cut_off = is_cut_off(state, now);
  const bool was_asked = std::exchange(state.unanswered_since, std::nullopt).has_value();
  state.probe = FlowState::Probe::none;
  state.news.anything = true;
  state.news.data |= !segment.payload.empty();
  state.news.all_clear |= state.tracker.is_all_clear(segment);
  losses_.note_arrival(state.way);

  // The segment may be a late retransmission. Without timestamps its ACK measures no round trip, so the
  // client keeps the doubled timer for its next loss, and by then nudges no longer shorten it.
  const bool is_next = !segment.payload.empty() && segment.sequence == state.tracker.received();
  if (is_next && !segment.options.timestamps && (state.is_unwound || was_cut_off))
    unwind(flow, state, 2, now);

  if (was_cut_off && state.tracker.is_in_mid_write()) state.tracker.note_heavy_loss();
  // A trickle's first segments may have PSH, and its time runs from them all the same.
  const bool in_request = is_next && state.tracker.may_trickle();
  if (in_request || state.is_unwound || state.tracker.awaits_bytes() ||
      (was_asked && state.tracker.awaits_acknowledgement()))
    begin_visits(flow, state, now, in_request);
}

void StallWatch::note_retransmission(const packet::Flow& flow, FlowState& state, Instant now) {
  // A client that has vanished says little about its link.
  if (silence_of(state, now) >= kStallPatience) return;
  losses_.note_loss(state.way);
  begin_visits(flow, state, now);
}

void StallWatch::doubt(const packet::Flow& flow, FlowState& state, Instant now) {
  state.probe = FlowState::Probe::due;
  enqueue(flow, state, now);
}

void StallWatch::enqueue(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.is_stalled || state.tracker.has_ended() || std::exchange(state.is_doubted, true)) return;
  doubts_.push_back({now + kNudgePeriod, flow, state.id});
}

void StallWatch::begin_visits(const packet::Flow& flow, FlowState& state, Instant since, bool in_request) {
  if (state.tracker.has_ended() || std::exchange(state.is_stalled, true)) return;
  state.news = {};
  visits_.push_back(
      {std::max(since, last_tick_) + kVisitPeriod, flow, state.id, Stall(state.tracker, since, in_request)});
}

FlowState* StallWatch::find(const packet::Flow& flow, FlowId id) const {
  const auto found = flows_.find(flow);
  return found != flows_.end() && found->second.id == id ? &found->second : nullptr;
}

double StallWatch::fullest_budget() const {
  return kPacketRate * static_cast<double>(std::max(flows_.size(), kLeastFlows)) * to_seconds(kVisitPeriod);
}

std::vector<packet::Flow> StallWatch::tick(Instant now, double idle_share) {
  // Sites may have reset any of its clients meanwhile, and need a moment to learn that it is back.
  if (last_tick_ != Instant() && now - last_tick_ > Witness::kPatience) roll_call_ = now + kMoment;
  const Duration elapsed = std::min(now - std::exchange(last_tick_, now), kVisitPeriod);
  // An overloaded gateway loses packets too, and must not answer that with more work.
  const double earned = idle_share * fullest_budget() * to_seconds(elapsed) / to_seconds(kVisitPeriod);
  budget_ = std::min(budget_ + earned, fullest_budget());

  if (now >= next_sweep_) sweep(now);
  std::vector<packet::Flow> hopeless = visit_stalled(now);
  visit_doubted(now, elapsed);
  return hopeless;
}

void StallWatch::look_at_sites() {
  sound_sites_.clear();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (!site.reachable || site.id != mesh::principal_of(site.id)) {
      suspect(site.id);
      continue;
    }
    reachable_.insert(site.id);
    if (site.loss > LinkLosses::kTroubledLoss) {
      losses_.note_lossy_backhaul(site.id);
    } else {
      sound_sites_.push_back(site.id);
    }
  }
}

void StallWatch::sweep(Instant now) {
  next_sweep_ = std::max(next_sweep_ + kVisitPeriod, now + kVisitPeriod / 2);
  losses_.fade();
  look_at_sites();
  const bool everyone = roll_call_ && now >= *roll_call_;
  if (everyone) roll_call_.reset();
  if (everyone || losses_.any_is_full() || !suspects_.empty()) unrest_until_ = now + kUnrest;
  const bool unrest = now < unrest_until_;
  if (!unrest && doubts_.empty()) return;

  ++sweeps_;
  for (auto& [flow, state] : flows_) {
    const bool is_its_turn = state.is_doubted ? (state.id.value + sweeps_) % kSlicesOfTheNudged == 0
                                              : unrest && (state.id.value + sweeps_) % kSlices == 0;
    if (everyone || is_its_turn || suspects_.contains(state.way.site)) {
      doubt(flow, state, now);
    } else if (unrest && !state.is_doubted && losses_.is_full(state.way)) {
      enqueue(flow, state, now);
    }
  }
  suspects_.clear();
}

void StallWatch::visit_doubted(Instant now, Duration elapsed) {
  // Flows that were doubted together are spread over half a period.
  auto left = static_cast<std::int64_t>(2 * doubts_.size()) * elapsed / kNudgePeriod + 1;
  for (; left-- > 0 && budget_ > 0 && !doubts_.empty() && doubts_.front().due <= now; doubts_.pop_front()) {
    const Doubt next = doubts_.front();
    FlowState* state = find(next.flow, next.id);
    if (state == nullptr) continue;
    state->is_doubted = false;
    if (state->is_stalled || state->tracker.has_ended()) continue;
    count_lost_probe(*state, now);
    const bool cut_off = is_cut_off(*state, now);
    if (cut_off) nudge(next.flow, *state, any_way_out(*state), 1);
    if (state->probe == FlowState::Probe::due) probe(next.flow, *state, now);
    if (cut_off || (state->unanswered_since && silence_of(*state, now) < kAnswerTime))
      enqueue(next.flow, *state, now);
  }
}

// The site behind a full link would otherwise send many times its usual load. A flow keeps to one site for a
// while, so that its nudges come evenly.
WayIn StallWatch::any_way_out(const FlowState& state) const {
  if (sound_sites_.empty()) return state.way;
  return {sound_sites_[(state.id.value + sweeps_ / kSlices) % sound_sites_.size()]};
}

std::vector<packet::Flow> StallWatch::visit_stalled(Instant now) {
  std::vector<packet::Flow> hopeless;
  for (; !visits_.empty() && visits_.front().due <= now; visits_.pop_front()) {
    Visit visit = visits_.front();
    FlowState* state = find(visit.flow, visit.id);
    if (state == nullptr) continue;
    const Stall::Verdict verdict = judge(visit, *state, now);
    if (verdict == Stall::Verdict::waiting) {
      help(visit, *state, now);
      visit.due = std::max(visit.due + kVisitPeriod, now + kVisitPeriod / 2);
      visits_.push_back(visit);
      continue;
    }
    state->is_stalled = state->is_unwound = false;
    if (verdict == Stall::Verdict::unheard) doubt(visit.flow, *state, now);
    if (verdict == Stall::Verdict::hopeless) hopeless.push_back(visit.flow);
  }
  counts_.hopeless += hopeless.size();
  return hopeless;
}

Stall::Verdict StallWatch::judge(Visit& visit, FlowState& state, Instant now) {
  // Time in which its site was gone, or the gateway paused, is not the client's.
  if (!router_.reaches(state.way.site) || now - visit.due > kMoment) return Stall::Verdict::unheard;

  const FlowState::News news = std::exchange(state.news, {});
  // The client's own word outranks a gap that a forged segment made, once it can no longer be an overtaken
  // ACK.
  if (news.all_clear && !news.data && now - visit.stall.since() >= kMoment)
    state.tracker.forget_missing_bytes();
  count_lost_probe(state, now);
  return visit.stall.look(state.tracker, {.heard = news.anything, .lost = ignores_probes(state, now)}, now);
}

void StallWatch::help(Visit& visit, FlowState& state, Instant now) {
  const Tracker& tracker = state.tracker;
  const Duration stood = now - visit.stall.since();
  // Short of budget, those nearer to their deadline come first.
  if (budget_ <= (stood < kMoment ? 0 : -fullest_budget())) return;
  if (tracker.awaits_bytes() && (state.is_unwound || stood >= kMoment || now < unrest_until_)) {
    unwind(visit.flow, state, 1, now);
  } else if (is_cut_off(state, now)) {
    nudge(visit.flow, state, state.way, 1);
  }
  // Otherwise the client probably has the whole answer, and its ACK can wait.
  const bool needs_acknowledgement =
      tracker.awaits_acknowledgement() &&
      (visit.stall.was_heard() || tracker.sent() - tracker.acknowledged() >= kLeastWindow);
  if (needs_acknowledgement && stood >= kMoment) nudge_ours_(visit.flow, tracker.acknowledged());
  // A known gap needs probes only in case it was forged, and a trickle to tell whether its path is clear.
  const bool is_in_question =
      !state.unanswered_since && (tracker.awaits_bytes() || !losses_.is_full(state.way));
  if (tracker.misses_bytes() ? ++visit.number % 4 == 0 : needs_acknowledgement || is_in_question)
    probe(visit.flow, state, now);
}

void StallWatch::count_lost_probe(FlowState& state, Instant now) {
  if (state.probe != FlowState::Probe::sent || !ignores_probes(state, now)) return;
  state.probe = FlowState::Probe::none;
  losses_.note_loss(state.way);
}

void StallWatch::probe(const packet::Flow& flow, FlowState& state, Instant now) {
  --budget_;
  ++counts_.probes;
  state.probe = FlowState::Probe::sent;
  state.unanswered_since = state.unanswered_since.value_or(now);
  router_.reply(state.way,
                probe_with_a_byte(flow, state.tracker.acknowledged() - 1, state.tracker.received()));
}

void StallWatch::unwind(const packet::Flow& flow, FlowState& state, int doublings, Instant now) {
  if (budget_ <= -fullest_budget()) return;
  if (now < unrest_until_ && state.tracker.misses_bytes()) state.tracker.note_heavy_loss();
  nudge(flow, state, state.way, std::exchange(state.is_unwound, true) ? doublings : kMostDoublings);
}

void StallWatch::nudge(const packet::Flow& flow, const FlowState& state, WayIn way, int times) {
  // A program that has yet to ask how its connect() went would be told of the error.
  if (!state.tracker.client_has_sent()) return;
  const Bytes missing = segment_from_client(flow, packet::kAck, state.tracker.received());
  budget_ -= times;
  counts_.nudges += times;
  while (times-- > 0) router_.nudge(way, missing);
}

}  // namespace seawall::flows

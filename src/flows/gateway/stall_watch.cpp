#include "flows/gateway/stall_watch.hpp"

#include "flows/segments.hpp"
#include "flows/witness.hpp"

namespace seawall::flows {
namespace {

/// The longest that TCP waits between tries. A client that is unheard for longer has probably gone.
constexpr Duration kLongestSilence = 2min;
/// That fit into a client's timeout.
constexpr int kMostDoublings = 8;
/// Within this, TCP mends a loss by itself and a busy gateway gets round to its work.
constexpr Duration kMoment = 1s;
/// Some programs take a nudge for an error, so without trouble on any way TCP first gets a few tries alone.
constexpr Duration kNudgeInPeaceAfter = 4s;
/// Between probes that only check on a gap, or look for a way to a client that has acknowledged nothing.
constexpr Duration kSlowProbePeriod = 4 * StallWatch::kVisitPeriod;
/// For a link whose losses may all be one client's.
constexpr Duration kProbePeriodOnALossyLink = 2s;
/// After a silence of this length, some probes go through other sites.
constexpr Duration kOwnSiteAlone = 4s;
/// With less than this unacknowledged, the congestion window holds nothing back.
constexpr std::uint32_t kLeastWindow = 4 * 1024;
/// For so long after trouble on any way, every flow is probed in turn.
constexpr Duration kUnrest = 1min;

Duration silence_of(const FlowState& state, Instant now) {
  return state.unanswered_since ? now - *state.unanswered_since : Duration();
}

bool ignores_probes(const FlowState& state, Instant now) {
  const Duration silence = silence_of(state, now);
  return silence >= StallWatch::kAnswerTime && silence < kLongestSilence;
}

/// Such a client says little about its link.
bool has_vanished(const FlowState& state, Instant now) {
  return silence_of(state, now) >= kShortPatience;
}

/// A client that waits for its answer sends nothing, so no nudge would draw a packet from it.
bool needs_slow_probe(const FlowState& state, Instant now) {
  return (state.tracker.misses_bytes() || state.tracker.awaits_acknowledgement()) &&
         now - state.last_probed >= kSlowProbePeriod;
}

}  // namespace

bool StallWatch::may_nudge(Duration silence, Instant now) const {
  return silence >= kNudgeInPeaceAfter || now < common_unrest_until_;
}

bool StallWatch::is_cut_off(const FlowState& state, Instant now) const {
  return (ignores_probes(state, now) && may_nudge(silence_of(state, now), now)) ||
         common_losses_.is_full(state.way);
}

void StallWatch::watch(FlowStates::value_type& entry) {
  auto& [flow, state] = entry;
  state.flow = &flow;
  by_way_[state.way].push_back(state);
  by_slice_[state.id.value % kSlices].push_back(state);
}

void StallWatch::note_way(FlowState& state, WayIn way) {
  if (std::exchange(state.way, way) == way) return;
  state.way_hook.unlink();
  by_way_[way].push_back(state);
}

void StallWatch::note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment,
                            Instant now) {
  const bool was_cut_off = is_cut_off(state, now) || losses_.is_full(state.way);
  const bool was_asked = std::exchange(state.unanswered_since, std::nullopt).has_value();
  state.probe = FlowState::Probe::none;
  state.news.anything = true;
  state.news.data |= !segment.payload.empty();
  state.news.all_clear |= state.tracker.is_all_clear(segment);
  state.has_shown_loss = false;
  losses_.note_arrival(state.way);
  common_losses_.note_arrival(state.way);

  // The segment may be a late retransmission. Without timestamps its ACK measures no round trip, so the
  // client keeps the doubled timer for its next loss, and by then nudges no longer shorten it.
  const bool is_next = !segment.payload.empty() && segment.sequence == state.tracker.received();
  if (is_next && !segment.options.timestamps && (state.is_unwound || was_cut_off)) unwind(flow, state, 2);

  if (state.tracker.misses_bytes() && !state.is_stalled && !state.tracker.has_ended()) ++counts_.losses;
  if (state.is_unwound || state.tracker.misses_bytes() ||
      (was_asked && state.tracker.awaits_acknowledgement()))
    begin_visits(flow, state, now);
}

void StallWatch::note_retransmission(const packet::Flow& flow, FlowState& state, Instant now) {
  if (has_vanished(state, now)) return;
  note_loss(state);
  begin_visits(flow, state, now);
}

void StallWatch::doubt(const packet::Flow& flow, FlowState& state, Instant now) {
  state.probe = FlowState::Probe::due;
  enqueue(flow, state, now);
}

void StallWatch::enqueue(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.is_stalled || state.has_ended() || std::exchange(state.is_doubted, true)) return;
  doubts_.push_back({now + kNudgePeriod, flow, state.id});
}

void StallWatch::begin_visits(const packet::Flow& flow, FlowState& state, Instant since) {
  if (state.tracker.has_ended() || std::exchange(state.is_stalled, true)) return;
  state.news = {};
  visits_.push_back(
      {std::max(since, last_tick_) + kVisitPeriod, flow, state.id, Stall(state.tracker, since)});
}

FlowState* StallWatch::find(const packet::Flow& flow, FlowId id) const {
  const auto found = flows_.find(flow);
  return found != flows_.end() && found->second.id == id ? &found->second : nullptr;
}

double StallWatch::fullest_budget() const {
  return rate_.packets_per_s(flows_.size()) * to_seconds(kVisitPeriod);
}

std::vector<packet::Flow> StallWatch::tick(Instant now, double idle_share) {
  // Sites may have reset any of its clients meanwhile, and need a moment to learn that it is back.
  if (last_tick_ != Instant() && now - last_tick_ > Witness::kPatience) roll_call_ = now + kMoment;
  const Duration elapsed = std::min(now - std::exchange(last_tick_, now), kVisitPeriod);
  // An overloaded gateway loses packets too, and must not answer that with more work.
  const double earned = idle_share * fullest_budget() * to_seconds(elapsed) / to_seconds(kVisitPeriod);
  budget_ = std::min(budget_ + earned, fullest_budget());

  if (now >= next_sweep_) sweep(now);
  // What the clients seem to owe may be waiting in this shard's own socket, where each answer would join it.
  const bool keeps_up = mesh_.input_lag(now) <= kVisitPeriod / 2;
  std::vector<packet::Flow> hopeless = visit_stalled(now, keeps_up);
  if (keeps_up) visit_doubted(now, elapsed);
  ran_out_ |= budget_ <= 0;
  return hopeless;
}

// A site that was out of reach may have reset its clients, and needs a moment to learn that we are back.
void StallWatch::note_reachable(mesh::NodeId site, Instant now) {
  reachable_.insert(site);
  const auto returned = returns_.find(site);
  if (returned == returns_.end()) return;
  returned->second = std::min(returned->second, now);
  if (now - returned->second < kMoment) return;
  suspects_.insert(site);
  returns_.erase(returned);
}

void StallWatch::look_at_sites(Instant now) {
  sound_sites_.clear();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (!site.reachable || site.id != mesh::principal_of(site.id)) {
      suspect(site.id);
      continue;
    }
    note_reachable(site.id, now);
    rate_.note_site(site, router_.is_short_of_cpu(site.id));
    if (site.loss > LinkLosses::kTroubledLoss) {
      common_losses_.note_lossy_backhaul(site.id);
    } else if (!router_.is_short_of_cpu(site.id)) {
      sound_sites_.push_back(site.id);
    }
  }
}

void StallWatch::sweep(Instant now) {
  next_sweep_ = std::max(next_sweep_ + kVisitPeriod, now + kVisitPeriod / 2);
  losses_.fade();
  common_losses_.fade();
  look_at_sites(now);
  rate_.adjust(flows_.size(), std::exchange(ran_out_, false));
  const bool everyone = roll_call_ && now >= *roll_call_;
  if (everyone) roll_call_.reset();
  if (everyone || common_losses_.any_is_full() || !suspects_.empty())
    unrest_until_ = common_unrest_until_ = now + kUnrest;
  if (losses_.any_is_full()) unrest_until_ = now + kUnrest;
  const bool unrest = now < unrest_until_;
  if (!unrest && doubts_.empty()) return;

  ++sweeps_;
  sweep_slice(unrest, now);
  if (unrest) sweep_troubled_ways(everyone, now);
  suspects_.clear();
}

void StallWatch::sweep_slice(bool unrest, Instant now) {
  for (FlowState& state : by_slice_[(kSlices - sweeps_ % kSlices) % kSlices]) {
    const bool is_its_turn = state.is_doubted ? (state.id.value + sweeps_) % kSlicesOfTheNudged == 0 : unrest;
    if (is_its_turn && !router_.is_short_of_cpu(state.way.site)) doubt(*state.flow, state, now);
  }
}

void StallWatch::sweep_troubled_ways(bool everyone, Instant now) {
  absl::erase_if(by_way_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [way, states] : by_way_) {
    if (const bool is_suspect = suspects_.contains(way.site); everyone || is_suspect) {
      const bool is_stranded = is_suspect && !router_.reaches(way.site);
      for (FlowState& state : states) {
        if (is_stranded) stranded_.push_back(*state.flow);
        doubt(*state.flow, state, now);
      }
    } else if (common_losses_.is_full(way)) {
      for (FlowState& state : states) enqueue(*state.flow, state, now);
    } else if (losses_.is_full(way) && !router_.is_short_of_cpu(way.site)) {
      for (FlowState& state : states) {
        if (!state.is_doubted && now - state.last_probed >= kProbePeriodOnALossyLink)
          doubt(*state.flow, state, now);
      }
    }
  }
}

void StallWatch::visit_doubted(Instant now, Duration elapsed) {
  // Flows that were doubted together are spread over half a period.
  auto left = static_cast<std::int64_t>(2 * doubts_.size()) * elapsed / kNudgePeriod + 1;
  for (; left-- > 0 && budget_ > 0 && !doubts_.empty() && doubts_.front().due <= now; doubts_.pop_front()) {
    const Doubt next = doubts_.front();
    FlowState* state = find(next.flow, next.id);
    if (state == nullptr) continue;
    state->is_doubted = false;
    if (state->is_stalled || state->has_ended()) continue;
    if (router_.is_short_of_cpu(state->way.site) && state->rival == FlowState::Rival::none) {
      enqueue(next.flow, *state, now);
      continue;
    }
    count_lost_probe(*state, now);
    const bool cut_off = is_cut_off(*state, now);
    if (cut_off) nudge(next.flow, *state, any_way_out(*state), 1, Urgency::soon);
    // A flow with a rival ends unless its client answers, so one lost probe must not decide that.
    const bool is_asked_again =
        state->unanswered_since && (state->rival != FlowState::Rival::none || needs_slow_probe(*state, now));
    if (state->probe == FlowState::Probe::due || is_asked_again) probe(next.flow, *state, now, Urgency::soon);
    if (cut_off || (state->unanswered_since && silence_of(*state, now) < kLongestSilence))
      enqueue(next.flow, *state, now);
  }
}

// The site behind a full link would otherwise send many times its usual load. A flow keeps to one site for a
// while, so that its nudges come evenly.
WayIn StallWatch::any_way_out(const FlowState& state) const {
  if (sound_sites_.empty()) return state.way;
  return {sound_sites_[(state.id.value + sweeps_ / kSlices) % sound_sites_.size()]};
}

std::vector<packet::Flow> StallWatch::visit_stalled(Instant now, bool may_help) {
  std::vector<packet::Flow> hopeless;
  for (; !visits_.empty() && visits_.front().due <= now; visits_.pop_front()) {
    Visit visit = visits_.front();
    FlowState* state = find(visit.flow, visit.id);
    if (state == nullptr) continue;
    const Stall::Verdict verdict = judge(visit, *state, now);
    if (verdict == Stall::Verdict::waiting) {
      if (may_help && !router_.is_short_of_cpu(state->way.site)) help(visit, *state, now);
      visit.due = std::max(visit.due + kVisitPeriod, now + kVisitPeriod / 2);
      visits_.push_back(visit);
      continue;
    }
    state->is_stalled = state->is_unwound = false;
    // A rival that came during the stall must not win unless the client has been asked.
    if (verdict == Stall::Verdict::unheard || state->rival != FlowState::Rival::none)
      doubt(visit.flow, *state, now);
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
  if (news.all_clear && !news.data && visit.stall.is_inbound() && now - visit.stall.since() >= kMoment)
    state.tracker.forget_missing_bytes();
  count_lost_probe(state, now);
  return visit.stall.look(state.tracker, news.anything, now);
}

void StallWatch::help(const Visit& visit, FlowState& state, Instant now) {
  const Tracker& tracker = state.tracker;
  const Duration stood = now - visit.stall.since();
  // Short of budget, those nearer to their deadline come first.
  if (budget_ <= (stood < kMoment ? 0 : -fullest_budget())) return;
  if (tracker.misses_bytes() && (state.is_unwound || stood >= kNudgeInPeaceAfter || now < unrest_until_)) {
    unwind(visit.flow, state, 1);
  } else if (is_cut_off(state, now)) {
    nudge(visit.flow, state, state.way, 1);
  }
  // Otherwise the client probably has the whole answer, and its ACK can wait.
  const bool needs_acknowledgement =
      tracker.awaits_acknowledgement() &&
      (visit.stall.was_heard() || tracker.sent() - tracker.acknowledged() >= kLeastWindow);
  if (needs_acknowledgement && stood >= kMoment) nudge_ours_(visit.flow, tracker.acknowledged());
  // A known gap needs probes only in case it was forged.
  const bool is_in_question = !state.unanswered_since && !common_losses_.is_full(state.way);
  if ((!tracker.misses_bytes() && (needs_acknowledgement || is_in_question)) ||
      (stood >= kSlowProbePeriod && needs_slow_probe(state, now)))
    probe(visit.flow, state, now);
}

// A site that is short of CPU looks like a full link, but each nudge would add two packets to its work.
void StallWatch::note_loss(FlowState& state) {
  if (router_.is_short_of_cpu(state.way.site)) return;
  losses_.note_loss(state.way);
  if (std::exchange(state.has_shown_loss, true)) return;
  common_losses_.note_loss(state.way);
  ++counts_.losses;
}

void StallWatch::count_lost_probe(FlowState& state, Instant now) {
  if (state.probe != FlowState::Probe::sent || !ignores_probes(state, now)) return;
  state.probe = FlowState::Probe::none;
  if (!has_vanished(state, now)) note_loss(state);
}

// A site whose router was replaced learns of the new one only from a client's packet.
WayIn StallWatch::other_way_out(const FlowState& state, Instant now) const {
  if (silence_of(state, now) < kOwnSiteAlone || sound_sites_.empty()) return {state.way.site};
  // Hashed, since the count between two probes of a flow may be a multiple of the sites.
  return {sound_sites_[packet::stir(counts_.probes) % sound_sites_.size()]};
}

void StallWatch::probe(const packet::Flow& flow, FlowState& state, Instant now, Urgency urgency) {
  --budget_;
  ++counts_.probes;
  state.probe = FlowState::Probe::sent;
  state.last_probed = now;
  // The link may no longer reach the client, or its number mean another since a reload. An answer shows the
  // way.
  state.probed_by_any_link = silence_of(state, now) >= kAnswerTime && !state.probed_by_any_link;
  state.unanswered_since = state.unanswered_since.value_or(now);
  router_.reply(state.probed_by_any_link ? other_way_out(state, now) : state.way,
                probe_with_a_byte(flow, state.tracker.acknowledged() - 1, state.tracker.received()), urgency);
}

void StallWatch::unwind(const packet::Flow& flow, FlowState& state, int doublings) {
  if (budget_ <= -fullest_budget()) return;
  nudge(flow, state, state.way, std::exchange(state.is_unwound, true) ? doublings : kMostDoublings);
}

void StallWatch::nudge(const packet::Flow& flow, const FlowState& state, WayIn way, int times,
                       Urgency urgency) {
  // A program that has yet to ask how its connect() went would be told of the error.
  if (!state.tracker.client_has_sent() || router_.is_short_of_cpu(state.way.site)) return;
  const Bytes missing = segment_from_client(flow, packet::kAck, state.tracker.received());
  budget_ -= times;
  counts_.nudges += times;
  while (times-- > 0) router_.nudge(way, missing, urgency);
}

}  // namespace seawall::flows

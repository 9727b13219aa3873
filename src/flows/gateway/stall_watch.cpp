#include "flows/gateway/stall_watch.hpp"

#include "flows/segments.hpp"

namespace seawall::flows {
namespace {

/// Packets a second for each of `max_connections` that an idle gateway spends on doubts, and again on stalls.
constexpr double kPacketRate = 1;
/// Fewer unanswered probes than this may still be on their way.
constexpr int kProbesInFlight = 2;
/// Two minutes, the longest that TCP waits between tries.
constexpr int kMostProbes = 2min / StallWatch::kVisitPeriod;
/// That fit into a client's timeout.
constexpr int kMostDoublings = 8;
/// Within this, TCP mends a loss by itself and a busy gateway gets round to its work.
constexpr Duration kMoment = 1s;
/// Some programs take a nudge for an error, so without trouble on any way TCP first gets a few tries alone.
constexpr Duration kNudgeInPeaceAfter = 4s;

constexpr Duration kSweepPeriod = 2s;
/// For so long after trouble on any way, each sweep also doubts a slice of all flows, since routes may take
/// an idle one there unseen.
constexpr Duration kUnrest = 1min;
constexpr size_t kLeastSlices = 5;
constexpr double kLargestSlice = 0.05;  // of `max_connections`

/// A client that has vanished says little about its link.
bool shows_loss(int unanswered_probes) {
  return unanswered_probes >= kProbesInFlight &&
         unanswered_probes * StallWatch::kVisitPeriod < kShortPatience;
}

}  // namespace

void StallWatch::note_heard(const packet::Flow& flow, FlowState& state, const packet::TcpPacket& segment,
                            Instant now) {
  using enum FlowState::Doubt;
  const bool was_doubted = state.doubt == open || state.doubt == given_up;
  state.doubt = state.doubt == open || state.doubt == answered ? answered : none;
  state.news.anything = true;
  state.news.data |= !segment.payload.empty();
  state.news.all_clear |= state.tracker.is_all_clear(segment);
  losses_.note_arrival(state.way);

  // The segment may be a late retransmission. Without timestamps its ACK measures no round trip, so the
  // client keeps the doubled timer for its next loss, and by then nudges no longer shorten it.
  const bool is_next = !segment.payload.empty() && segment.sequence == state.tracker.received();
  if (is_next && !segment.options.timestamps && (state.is_nudged || losses_.is_full(state.way)))
    nudge(flow, state, 2);

  if (state.is_nudged || state.tracker.misses_bytes() ||
      (was_doubted && state.tracker.awaits_acknowledgement())) {
    begin_visits(flow, state, now);
  } else if (state.tracker.is_in_mid_write() && losses_.is_full(state.way)) {
    doubt(flow, state, now);
  }
}

void StallWatch::note_retransmission(const packet::Flow& flow, FlowState& state, Instant now) {
  if (state.doubt == FlowState::Doubt::open || state.doubt == FlowState::Doubt::given_up) return;
  losses_.note_loss(state.way);
  begin_visits(flow, state, now);
}

void StallWatch::doubt(const packet::Flow& flow, FlowState& state, Instant now) {
  using enum FlowState::Doubt;
  if (state.is_stalled || state.doubt == given_up || state.tracker.has_ended()) return;
  if (std::exchange(state.doubt, open) == none) doubts_.push_back({now + kVisitPeriod, flow, state.id});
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
  return kPacketRate * settings_.max_connections * to_seconds(kVisitPeriod);
}

std::vector<packet::Flow> StallWatch::tick(Instant now, double idle_share) {
  // An overloaded gateway loses packets too, and must not answer that with more work.
  const double earned = idle_share * kPacketRate * settings_.max_connections * to_seconds(now - last_tick_);
  for (double* budget : {&budget_for_doubts_, &budget_for_stalls_})
    *budget = std::min(*budget + earned, fullest_budget());
  last_tick_ = now;

  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (site.reachable && site.id == mesh::principal_of(site.id)) {
      reachable_.insert(site.id);
      if (site.loss > LinkLosses::kTroubledLoss) suspects_.insert(site.id);
    } else {
      suspect(site.id);
    }
  }
  if (now >= next_sweep_) sweep(now);
  // What the clients seem to owe may be waiting in this node's own socket, where each answer would join it.
  const bool is_behind = mesh_.input_lag(now) > kVisitPeriod / 2;
  if (!is_behind) probe_doubted(now);

  std::vector<packet::Flow> hopeless;
  for (; !visits_.empty() && visits_.front().due <= now; visits_.pop_front()) {
    Visit visit = visits_.front();
    FlowState* state = find(visit.flow, visit.id);
    if (state == nullptr) continue;
    const Stall::Verdict verdict = judge(visit, *state, now);
    if (verdict == Stall::Verdict::waiting) {
      if (!is_behind) help(visit, *state, now);
      visit.due = std::max(visit.due + kVisitPeriod, now + kVisitPeriod / 2);
      visits_.push_back(visit);
      continue;
    }
    state->is_stalled = state->is_nudged = false;
    // A rival that came during the stall must not win unless the client has been asked.
    if (verdict == Stall::Verdict::unheard || state->rival != FlowState::Rival::none)
      doubt(visit.flow, *state, now);
    if (verdict == Stall::Verdict::hopeless) hopeless.push_back(visit.flow);
  }
  counts_.hopeless += hopeless.size();
  return hopeless;
}

void StallWatch::sweep(Instant now) {
  next_sweep_ = now + kSweepPeriod;
  if (losses_.any_is_full() || !suspects_.empty()) unrest_until_ = now + kUnrest;
  if (now < unrest_until_) {
    const auto most_in_a_slice = static_cast<size_t>(kLargestSlice * settings_.max_connections) + 1;
    const size_t slices = std::max(kLeastSlices, flows_.size() / most_in_a_slice);
    slice_ = (slice_ + 1) % slices;
    for (auto& [flow, state] : flows_) {
      if (state.id.value % slices == slice_ || losses_.is_full(state.way) ||
          suspects_.contains(state.way.site))
        doubt(flow, state, now);
    }
  }
  suspects_.clear();
  losses_.fade();
}

void StallWatch::probe_doubted(Instant now) {
  using enum FlowState::Doubt;
  for (; budget_for_doubts_ > 0 && !doubts_.empty() && doubts_.front().due <= now; doubts_.pop_front()) {
    const Doubt next = doubts_.front();
    FlowState* state = find(next.flow, next.id);
    if (state == nullptr) continue;
    if (state->doubt == answered || state->is_stalled || state->tracker.has_ended()) {
      state->doubt = none;
    } else if (next.probes == kMostProbes) {
      state->doubt = given_up;
    } else {
      if (shows_loss(next.probes)) losses_.note_loss(state->way);
      --budget_for_doubts_;
      probe(next.flow, *state, next.probes + 1);
      doubts_.push_back({now + kVisitPeriod, next.flow, next.id, next.probes + 1});
    }
  }
}

Stall::Verdict StallWatch::judge(Visit& visit, FlowState& state, Instant now) {
  // Time in which its site was gone, or the gateway paused, is not the client's.
  if (!router_.reaches(state.way.site) || now - visit.due > kMoment) return Stall::Verdict::unheard;

  const FlowState::News news = std::exchange(state.news, {});
  // The client's own word outranks a gap that a forged segment made, once it can no longer be an overtaken
  // ACK.
  if (news.all_clear && !news.data && now - visit.stall.since() >= kMoment)
    state.tracker.forget_missing_bytes();
  if (news.anything) visit.unanswered = 0;
  if (shows_loss(visit.unanswered)) losses_.note_loss(state.way);
  return visit.stall.look(state.tracker, news.anything, now);
}

void StallWatch::help(Visit& visit, FlowState& state, Instant now) {
  const Tracker& tracker = state.tracker;
  const Duration stood = now - visit.stall.since();
  // Short of budget, those nearer to their deadline come first.
  if (stood < kMoment && budget_for_stalls_ < fullest_budget() / 2) return;
  // Our first flight is usually TLS's, which the client answers at once.
  const bool is_opening = tracker.awaits_acknowledgement() && tracker.acknowledged() == state.cookie + 1;
  const bool owes_bytes = tracker.misses_bytes() || (is_opening && losses_.is_full(state.way));
  const bool is_urgent = stood >= kNudgeInPeaceAfter || now < unrest_until_;
  if (stood > Duration() && (state.is_nudged || (owes_bytes && is_urgent))) nudge(visit.flow, state, 1);
  if (tracker.awaits_acknowledgement() && stood >= kMoment)
    stack_.write(nudge_about(segment_to_client(visit.flow, packet::kAck, tracker.acknowledged(), 0)));
  // A known gap needs probes only in case it was forged.
  if (budget_for_stalls_ > 0 && (!tracker.misses_bytes() || ++visit.number % 4 == 0)) {
    --budget_for_stalls_;
    probe(visit.flow, state, ++visit.unanswered);
  }
}

void StallWatch::probe(const packet::Flow& flow, const FlowState& state, int number) {
  ++counts_.probes;
  // The link may no longer reach the client, or its number mean another since a reload. An answer shows the
  // way.
  router_.reply({state.way.site, number % 4 == 0 ? kAnyLink : state.way.link},
                probe_with_a_byte(flow, state.tracker.acknowledged() - 1, state.tracker.received()));
}

void StallWatch::nudge(const packet::Flow& flow, FlowState& state, int doublings) {
  if (budget_for_stalls_ <= 0) return;
  const Bytes missing = segment_from_client(flow, packet::kAck, state.tracker.received());
  for (int left = std::exchange(state.is_nudged, true) ? doublings : kMostDoublings; left > 0; --left) {
    --budget_for_stalls_;
    ++counts_.nudges;
    router_.nudge(state.way, missing);
  }
}

}  // namespace seawall::flows

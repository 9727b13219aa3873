#include "proxy/h2/order.hpp"

#include <algorithm>

namespace seawall::proxy {
namespace {

/// For the requests ahead to move at all, or to be gone if room is short. With the sweep's delay, a refusal
/// comes within 2 s.
constexpr Duration kPatience = 1500ms;
constexpr int kMostClaimsAhead = 64;

/// Whether this request, or an earlier one with its key, may reach the application after the refusal.
bool leaves_doubt(Refusal refusal) {
  return refusal == Refusal::outcome_unknown || refusal == Refusal::application_timeout ||
         refusal == Refusal::key_running || refusal == Refusal::key_held ||
         refusal == Refusal::key_outcome_lost;
}

}  // namespace

StreamOrder::Place::Place(StreamOrder& order, Fiber& fiber, Wakeups::Sleeper& sleeper)
    : order_(order), fiber_(fiber), sleeper_(sleeper) {
  order.places_.push_back(*this);
}

Task<> StreamOrder::Place::await(History& history, std::string_view key, std::function<void()> claim) {
  is_read_ = true;
  key_hash_ = std::hash<std::string_view>()(key);
  if (!key.empty()) claim_ = std::move(claim);
  order_.claim_ahead();
  const Instant began = Clock::now();
  while (!order_.has_turn(*this) && !shared_refusal_ && !order_.past.is_broken && !is_abandoned_) {
    co_await fiber_.wait(began + kPatience);  // and after that until each sweep
    const Instant now = Clock::now();
    history.backlog = {.waited = now - began, .lacked_room = order_.short_at_ >= began};
    if (shared_refusal_ || now < began + kPatience) continue;
    if (history.backlog.lacked_room) {
      shared_refusal_ = Refusal::over_cap;
    } else if (now >= order_.moved_ + kPatience) {
      shared_refusal_ = Refusal::out_of_turn;
    }
  }
  history.backlog.behind = order_.places_.size() - 1;
  claim_ = nullptr;
  const Past& past = order_.past;
  history.waited_behind = order_.past.is_broken ? Refusal::out_of_turn : shared_refusal_;
  history.follows_refusal = past.was_refused || past.heard_refusals != past.refusals;
  history.follows_shortage = past.found_no_room;
  history.peak_streams = past.peak_streams;
}

void StreamOrder::Place::pass(Placed placed) {
  if (placed == Placed::more) return on_progress();
  if (is_arriving_ && placed == Placed::all) leave();
  if (is_arriving_ || !is_linked()) return;
  order_.past.was_refused = order_.past.found_no_room = false;
  order_.claims_ahead_ = std::min(order_.claims_ahead_ + 1, kMostClaimsAhead);
  leave();
  is_arriving_ = placed == Placed::head;
  if (is_arriving_) order_.arriving_.push_back(*this);
}

void StreamOrder::Place::on_refused(Refusal refusal, bool is_shared) {
  if (!is_linked()) return;
  if (is_arriving_ && first_follower_ == kNone) return leave();
  ++order_.past.refusals;
  order_.past.was_refused = true;
  order_.claims_ahead_ = kFirstClaimsAhead;
  if (!shared_refusal_ && !is_arriving_) {
    order_.past.found_no_room = is_for_room(refusal);
    for (auto behind = order_.places_.iterator_to(*this); is_shared && ++behind != order_.places_.end();) {
      behind->shared_refusal_ = refusal;
      behind->sleeper_.wake_soon();
    }
  }
  leave(leaves_doubt(refusal));
}

void StreamOrder::Place::on_progress() {
  if (is_linked() && order_.leads(*this)) order_.moved_ = Clock::now();
}

void StreamOrder::Place::leave(bool may_yet_arrive) {
  if (!is_linked()) return;
  const bool was_first = order_.leads(*this);
  auto& list = is_arriving_ ? order_.arriving_ : order_.places_;
  list.erase(list.iterator_to(*this));
  order_.past.is_broken |= may_yet_arrive;
  if (order_.places_.empty()) return;
  if (may_yet_arrive) {
    for (Place& place : order_.places_) place.sleeper_.wake_soon();
  } else if (was_first) {
    order_.moved_ = Clock::now();
    order_.wake_first();
    order_.claim_ahead();
  }
}

bool StreamOrder::has_turn(const Place& place) const {
  return leads(place) && std::ranges::none_of(arriving_, [&](const Place& other) { return leads(other); });
}

bool StreamOrder::leads(const Place& place) const {
  return !places_.empty() &&
         (place.is_arriving_ ? place.first_follower_ <= places_.front().number_ : &place == &places_.front());
}

void StreamOrder::wake_first() {
  if (!places_.empty()) places_.front().sleeper_.wake_soon();
}

// A repeat must not take the key from a request before it.
void StreamOrder::claim_ahead() {
  if (past.was_refused || past.is_broken) return;
  int ahead = 0;
  for (auto place = places_.begin(); place != places_.end() && place->is_read_ && ahead <= claims_ahead_;
       ++place, ++ahead) {
    if (ahead == 0 || !place->claim_ || place->is_abandoned_) continue;
    if (std::any_of(places_.begin(), place,
                    [&](const Place& other) { return other.key_hash_ == place->key_hash_; }))
      continue;
    std::exchange(place->claim_, nullptr)();
  }
}

}  // namespace seawall::proxy

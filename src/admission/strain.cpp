#include "admission/strain.hpp"

#include <algorithm>
#include <utility>

#include "admission/summary.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kDelayed = 50ms;
constexpr int kTicksOfDelay = 2;
/// In a tick. Any busy client without a pool is one, so a few pass until there is strain.
constexpr int kFewChurners = 3;

// Under strain, for a light source.
constexpr Duration kRequestPatience = 400ms;
constexpr Duration kRegularsPatience = 200ms;
constexpr Duration kHandshakePatience = 120ms;
/// A source that is a hundred requests a second beyond its history must not keep light newcomers out. It is
/// refused from halfway to strain, and even if its connection stays.
constexpr Weight kGreedy = kHeavy + 6;
constexpr Duration kGreedyPatience = 80ms;
/// Any request that has waited so long is refused even if its connection stays.
constexpr Duration kHopeless = 800ms;
/// Without strain. It leaves time to answer the first request within 2 s.
constexpr Duration kLongestHandshakeLag = 1500ms;

// Strain begins when requests have been late for so many ticks, when a lasting backlog of them outgrows their
// patience, or when any work waits so long.
constexpr Duration kLate = 200ms;
constexpr int kTicksToBegin = 10;
constexpr int kTicksOfBacklog = 4;
constexpr Duration kLongLag = 1s;
constexpr int kTicksToEnd = 10;

// Of the door, in a tick.
constexpr double kWidening = 1.4;
constexpr double kNarrowing = 0.5;
constexpr double kNarrowest = 0.002;
/// After it has been shut, since refused clients keep knocking.
constexpr double kAjar = 0.03;
constexpr double kFewRegulars = 20;  // handshakes a second

/// The heaviest sources have a third of it.
Duration for_weight(Duration patience, Weight weight) {
  return patience * kChurner / (kChurner + 2 * std::min(weight, kChurner));
}

}  // namespace

Duration Strain::believe(Duration lag) {
  lag = std::min(lag, last_.longest_lag + kTickPeriod);
  seen_.longest_lag = std::max(seen_.longest_lag, lag);
  return lag;
}

void Strain::note_input_lag(Duration lag) {
  input_lag_ = believe(lag);
}

void Strain::note_handshake_lag(Duration lag) {
  handshake_lag_ = lag;
  seen_.longest_handshake_lag = std::max(seen_.longest_handshake_lag, lag);
}

Strain::Relief Strain::relieve(Duration lag, Weight weight, bool is_alone) {
  request_lag_ = believe(lag);
  ++seen_.requests;
  seen_.delayed += lag > kDelayed ? 1 : 0;
  const bool is_greedy =
      weight >= kGreedy && 2 * late_ticks_ >= kTicksToBegin && request_lag_ > kGreedyPatience;
  seen_.late += lag > kLate || is_greedy ? 1 : 0;
  // Strain that comes from handshakes alone refuses no request.
  if (!is_strained() || late_ticks_ == 0) return {.refuse = is_greedy};
  if (!is_greedy && request_lag_ <= for_weight(kRequestPatience, weight)) return {};
  const bool close = !is_alone || closings_.take();
  return {.refuse = close || is_greedy || request_lag_ > kHopeless, .close = close};
}

bool Strain::has_time_for_handshake(Weight weight, bool is_regular) const {
  const Duration wait = backlog() + handshake_lag_;
  if (wait > kLongestHandshakeLag) return false;
  // Churners cost the most and serve the fewest, so they give way before there is any strain.
  const bool is_delayed = delayed_ticks_ >= kTicksOfDelay || last_.longest_handshake_lag > kDelayed;
  if (weight >= kChurner && is_delayed && wait > kDelayed && seen_.churners >= kFewChurners) return false;
  if (!is_strained()) return true;
  if (is_regular && weight < kHeavy) return (holds_regulars_ ? wait : backlog()) <= kRegularsPatience;
  return wait <= for_weight(kHandshakePatience, weight);
}

bool Strain::admit_handshake(Weight weight, bool is_regular) {
  const bool admitted = has_time_for_handshake(weight, is_regular);
  seen_.handshakes += admitted ? 1 : 0;
  if (weight >= kChurner) {  // who must not narrow the door for everybody
    seen_.churners += admitted ? 1 : 0;
    seen_.refused_churners |= !admitted;
    return admitted;
  }
  seen_.regulars += is_regular ? 1 : 0;
  ++seen_.knocked;
  seen_.turned_away += admitted ? 0 : 1;
  return admitted;
}

void Strain::tick(size_t connections) {
  last_ = std::exchange(seen_, {});
  if (last_.requests == 0) request_lag_ = {};
  handshake_lag_ = std::min(handshake_lag_, last_.longest_handshake_lag);
  input_lag_ = std::min(input_lag_, last_.longest_lag);
  watch_lateness();
  closings_.tick(last_.longest_lag, connections);
  move_door();
  watch_regulars();
}

void Strain::watch_lateness() {
  const auto is_common = [&](int count) { return 8 * count > last_.requests; };
  delayed_ticks_ = is_common(last_.delayed) ? delayed_ticks_ + 1 : 0;
  late_ticks_ = std::clamp(late_ticks_ + (is_common(last_.late) ? 1 : -1), 0, kTicksToBegin);
  const bool begins = late_ticks_ == kTicksToBegin ||
                      (delayed_ticks_ >= kTicksOfBacklog && last_.longest_lag > kRequestPatience) ||
                      std::max(last_.longest_lag, last_.longest_handshake_lag) > kLongLag;
  const bool goes_on = is_strained() && (last_.turned_away > 0 || opening() < 1);
  ticks_left_ = begins || goes_on ? kTicksToEnd : std::max(ticks_left_ - 1, 0);
}

// It lets a few too many through, since a reset costs little, and an idle core serves nobody.
void Strain::move_door() {
  is_shut_ = is_strained() && backlog() + handshake_lag_ > kRequestPatience;
  const double taken = 1 - last_.turned_away / (last_.knocked + 1.0);
  if (is_shut_) {
    opening_ = std::min(opening_, kAjar);
  } else if (is_strained()) {
    opening_ = std::clamp(opening_ * std::max(kWidening * taken, kNarrowing), kNarrowest, 1.0);
  }
}

// Once held they no longer show how many they are, so they stay held until the strain is over.
void Strain::watch_regulars() {
  const double seconds = to_seconds(kTickPeriod);
  handshake_rate_.add(last_.handshakes / seconds, kTickPeriod);
  regular_rate_.add(last_.regulars / seconds, kTickPeriod);
  fastest_handshakes_ = std::max(handshake_rate_.value, fastest_handshakes_ * std::exp(-seconds / 60));
  holds_regulars_ =
      is_strained() && (holds_regulars_ || regular_rate_.value > kFewRegulars + fastest_handshakes_ / 2);
}

}  // namespace seawall::admission

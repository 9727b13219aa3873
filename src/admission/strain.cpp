#include "admission/strain.hpp"

#include <algorithm>
#include <utility>

#include "admission/summary.hpp"

namespace seawall::admission {
namespace {

constexpr Duration kDelayed = 50ms;
constexpr Duration kLate = 200ms;
constexpr Duration kVeryLate = 400ms;
constexpr Duration kHopeless = 1s;
constexpr double kMostRefused = 0.25;
constexpr double kRefusedWhenHopeless = 0.875;
/// Leaves time to answer its first request within 2 s.
constexpr Duration kLongestHandshakeLag = 1500ms;
/// Outlasts the time that a change of the door takes to show, so that their queue does not run dry.
constexpr Duration kRationedHandshakeLag = 400ms;
constexpr int kTicksOfDelay = 2;
constexpr int kTicksToBegin = 10;
/// The backlog of a burst or a pause is at its longest at once. Under overload it grows, tick after tick.
constexpr int kTicksOfGrowth = 4;
constexpr double kFastGrowth = 0.1;
/// Beyond the lag, until a closing shows: its answer's time, and the smoothing of the growth.
constexpr Duration kClosingShowsAfter = 400ms;
/// Of what it can serve. The rest of its time works off the backlog.
constexpr double kLoadLeft = 0.9;
constexpr int kTicksToEnd = 5;
constexpr double kLeastChurners = 10;  // handshakes a second
constexpr double kFewRegulars = 20;    // likewise

double way_between(Duration lag, Duration from, Duration to) {
  return std::clamp(to_seconds(lag - from) / to_seconds(to - from), 0.0, 1.0);
}

/// True for that share of calls.
bool comes_due(double& owed, double share) {
  owed += share;
  if (owed < 1) return false;
  --owed;
  return true;
}

}  // namespace

Strain::Relief Strain::relieve(Duration lag, Weight weight, bool is_alone) {
  ++seen_.requests;
  latest_lag_ = lag;
  seen_.longest_lag = std::max(seen_.longest_lag, lag);
  seen_.total_lag += lag;
  seen_.delayed += lag > kDelayed ? 1 : 0;
  seen_.late += lag > kLate ? 1 : 0;
  Relief relief = relief_for(lag, weight);
  if (!is_alone) return relief;
  if (seen_.closed >= most_closings_) relief.close = false;
  seen_.closed += relief.close ? 1 : 0;
  return relief;
}

Strain::Relief Strain::relief_for(Duration lag, Weight weight) {
  // In a general surge every source is heavy, so refusing them without a backlog would leave nobody served.
  // If refusing them has not been enough, they must come back through the ration of handshakes.
  if (weight >= level_) return lag > kDelayed ? Relief{.refuse = true, .close = ticks_left_ > 0} : Relief();
  seen_.heaviest = std::max(seen_.heaviest, weight);
  if (ticks_left_ == 0) return {};
  if (lag >= kHopeless) return {.refuse = comes_due(refusals_owed_, kRefusedWhenHopeless), .close = true};
  return {.refuse = comes_due(refusals_owed_, kMostRefused * way_between(lag, kVeryLate, kHopeless)),
          .close = comes_due(closings_owed_, closing_share(lag))};
}

// A backlog that is shrinking needs no help, and each client that is closed in vain costs a handshake.
double Strain::closing_share(Duration lag) const {
  if (growth_ > kFastGrowth) return lag > kVeryLate ? std::min(2 * growth_, 1.0) : 0;
  return growth_ < -kFastGrowth ? 0 : way_between(lag, kVeryLate, kHopeless);
}

bool Strain::admit_handshake(Weight weight, Instant now, bool is_regular) {
  const bool passes = is_regular && weight < kHeavy && !holds_regulars_ &&
                      std::max(seen_.handshake_lag, handshake_lag_) <= kLongestHandshakeLag;
  if (!passes && !has_time_for(weight, now)) return false;
  ++seen_.handshakes;
  seen_.regulars += is_regular ? 1 : 0;
  return true;
}

bool Strain::has_time_for(Weight weight, Instant now) {
  // Under lasting strain their pace can still fall, and their first requests wait too.
  const Duration longest = valve_.is_engaged() ? kHopeless : kLongestHandshakeLag;
  if (weight >= level_ || std::max(seen_.handshake_lag, handshake_lag_) > longest) return false;
  if (ticks_left_ > 0 && latest_lag_ > kLate)
    return false;  // the door is the gateway's, and may still be open
  if (weight < kChurner) return true;
  const bool admitted = churners_.take(1, weight, most_churners_, now);
  seen_.churners += admitted ? 1 : 0;
  seen_.refused_churners |= !admitted;
  return admitted;
}

void Strain::note_input_lag(Duration lag) {
  note_handshake_lag(std::min(lag, handshake_lag_ + kTickPeriod));
}

double Strain::opening() const {
  return ticks_left_ > 0 || handshake_lag_ > kHopeless ? 0 : valve_.opening();
}

// Once held they no longer show how many they are, so they stay held until the door is open.
void Strain::watch_regulars(const Seen& seen, Duration elapsed) {
  handshake_rate_.add(seen.handshakes / to_seconds(elapsed), elapsed);
  regular_rate_.add(seen.regulars / to_seconds(elapsed), elapsed);
  fastest_handshakes_ =
      std::max(handshake_rate_.value, fastest_handshakes_ * std::exp(-to_seconds(elapsed) / 60));
  holds_regulars_ = valve_.is_engaged() &&
                    (holds_regulars_ || regular_rate_.value > kFewRegulars + fastest_handshakes_ / 2);
}

// The lag tells of the load as it was when the oldest request was sent, and each client that is closed in
// vain costs a handshake. So recent closings are credited in advance. A lag that grows by half a second a
// second means that half of the load is too much, and the busiest connections are the likeliest to be closed.
void Strain::plan_closings(const Seen& seen, Duration elapsed, size_t connections) {
  for (Closings& closings : unfelt_) closings.age += elapsed;
  if (seen.closed > 0) unfelt_.push_back({.count = seen.closed});
  while (!unfelt_.empty() && unfelt_.front().age > seen.longest_lag + kClosingShowsAfter) unfelt_.pop_front();
  double unfelt = 0;
  for (const Closings& closings : unfelt_) unfelt += closings.count;
  const double excess = 1 - kLoadLeft * (1 - growth_);
  most_closings_ =
      connections == 0 ? HUGE_VAL : excess * (static_cast<double>(connections) + unfelt) - unfelt;
}

void Strain::tick(Duration elapsed, size_t connections) {
  const Seen seen = std::exchange(seen_, {});
  if (seen.requests == 0) latest_lag_ = {};
  const auto is_common = [&](int count) { return 8 * count > seen.requests; };

  // The limit falls to half of what they were taking, and then doubles in 5 s while they press on it.
  churner_rate_.add(seen.churners / to_seconds(elapsed), elapsed);
  delayed_ticks_ = is_common(seen.delayed) ? delayed_ticks_ + 1 : 0;
  most_churners_ = delayed_ticks_ >= kTicksOfDelay || seen.handshake_lag > kDelayed
                       ? std::max(std::min(most_churners_, churner_rate_.value / 2), kLeastChurners)
                       : most_churners_ * std::exp2(to_seconds(elapsed) / (refused_churners_ ? 5 : 1));
  refused_churners_ = seen.refused_churners;

  const double growth =
      to_seconds(seen.longest_lag - std::exchange(last_longest_lag_, seen.longest_lag)) / to_seconds(elapsed);
  growth_ += (growth - growth_) / kTicksOfGrowth;
  growing_ticks_ = growth > 0 && is_common(seen.delayed) ? growing_ticks_ + 1 : 0;

  plan_closings(seen, elapsed, connections);

  const bool late = is_common(seen.late);
  late_ticks_ = std::clamp(late_ticks_ + (late ? 1 : -1), 0, kTicksToBegin);
  // Each late tick cuts off the heavier half of the weights, and they come back within a few seconds.
  const int half = (kHeavy + std::max(kHeavy, seen.heaviest)) / 2;
  level_ = late && 2 * late_ticks_ >= kTicksToBegin ? std::min<double>(level_, half)
                                                    : std::min<double>(level_ * 1.1, kWeights);
  const bool strained =
      late && (ticks_left_ > 0 || late_ticks_ == kTicksToBegin || growing_ticks_ >= kTicksOfGrowth);
  ticks_left_ = strained ? kTicksToEnd : std::max(0, ticks_left_ - 1);

  handshake_lag_ = seen.handshake_lag;
  if (opening() == 0) valve_.engage();
  const double mean_lag_s = to_seconds(seen.total_lag) / std::max(seen.requests, 1);
  valve_.update(std::max(mean_lag_s / to_seconds(kDelayed),
                         to_seconds(handshake_lag_) / to_seconds(kRationedHandshakeLag)),
                elapsed);
  watch_regulars(seen, elapsed);
}

}  // namespace seawall::admission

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
constexpr double kFirstOpening = 0.05;
constexpr double kWideningATick = 1.06;
constexpr int kTicksToBegin = 10;
constexpr int kTicksToEnd = 5;
constexpr double kLeastChurners = 10;  // handshakes a second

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

Strain::Relief Strain::relieve(Duration lag, Weight weight) {
  ++seen_.requests;
  seen_.delayed += lag > kDelayed ? 1 : 0;
  seen_.late += lag > kLate ? 1 : 0;
  if (weight >= level_) return {.refuse = true};
  seen_.heaviest = std::max(seen_.heaviest, weight);
  if (ticks_left_ == 0) return {};
  if (lag >= kHopeless) return {.refuse = comes_due(refusals_owed_, kRefusedWhenHopeless), .close = true};
  return {.refuse = comes_due(refusals_owed_, kMostRefused * way_between(lag, kLate, kVeryLate)),
          .close = comes_due(closings_owed_, way_between(lag, kVeryLate, kHopeless))};
}

bool Strain::admit_handshake(Weight weight, Instant now) {
  if (weight >= level_ || std::max(seen_.handshake_lag, handshake_lag_) > kHopeless) return false;
  if (weight < kChurner) return true;
  const bool admitted = churners_.take(1, weight, most_churners_, now);
  seen_.churners += admitted ? 1 : 0;
  seen_.refused_churners |= !admitted;
  return admitted;
}

void Strain::note_input_lag(Duration lag) {
  note_handshake_lag(std::min(lag, handshake_lag_ + kTickPeriod));
}

void Strain::tick(Duration elapsed) {
  const Seen seen = std::exchange(seen_, {});
  // One worker of several may be the one that is behind.
  const auto is_common = [&](int count) { return 8 * count > seen.requests; };

  // The limit falls to half of what they were taking, and then doubles in 5 s while they press on it.
  churner_rate_.add(seen.churners / to_seconds(elapsed), elapsed);
  most_churners_ = is_common(seen.delayed) || seen.handshake_lag > kDelayed
                       ? std::max(std::min(most_churners_, churner_rate_.value / 2), kLeastChurners)
                       : most_churners_ * std::exp2(to_seconds(elapsed) / (refused_churners_ ? 5 : 1));
  refused_churners_ = seen.refused_churners;

  const bool late = is_common(seen.late) || seen.handshake_lag > kLate;
  late_ticks_ = std::clamp(late_ticks_ + (late ? 1 : -1), 0, kTicksToBegin);
  // Each late tick cuts off the heavier half of the weights, and they come back within a few seconds.
  const int half = (kHeavy + std::max(kHeavy, seen.heaviest)) / 2;
  level_ = late && 2 * late_ticks_ >= kTicksToBegin ? std::min<double>(level_, half)
                                                    : std::min<double>(level_ * 1.1, kWeights);
  // While the door is still widening, lateness needs no second look.
  // Nor does that of handshakes, which no pause causes.
  handshake_lag_ = seen.handshake_lag;
  const bool strained = late && (opening_ < 1 || late_ticks_ == kTicksToBegin || handshake_lag_ > kHopeless);
  ticks_left_ = strained ? kTicksToEnd : std::max(0, ticks_left_ - 1);
  opening_ = ticks_left_ > 0 ? 0 : std::clamp(opening_ * kWideningATick, kFirstOpening, 1.0);
}

}  // namespace seawall::admission

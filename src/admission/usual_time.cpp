#include "admission/usual_time.hpp"

#include <algorithm>
#include <span>

namespace seawall::admission {
namespace {

/// How long a permit may be held beyond its second, on average, and how much of that a probe takes.
constexpr Duration kAffordable = 18ms;
constexpr Duration kProbeTime = 12ms;
/// A process that wakes gives its late answers all at once, which must not make them usual.
constexpr int kOddTicks = 3;

/// Adds up what `each` makes of the time of every answer.
double sum_s(const auto& histogram, const auto& each) {
  double sum = 0;
  for (size_t step = 0; step < histogram.size(); ++step) {
    if (histogram[step] > 0)
      sum += histogram[step] * to_seconds(each(AnswerTimes::Answers::longest_in(step)));
  }
  return sum;
}

bool is_affordable(const auto& histogram, Reading::Answers terms) {
  return sum_s(histogram, [&](Duration took) {
           return (took >= terms.late_from()
                       ? took
                       : std::clamp(took - terms.allowance, std::min(took, kProbeTime), took)) -
                  kAffordable;
         }) <= 0;
}

}  // namespace

UsualTime::Histogram UsualTime::usual_answers() const {
  std::array ticks = recent_;
  const auto slowest_step = [](const Histogram& tick) {
    return tick.rend() - std::find_if(tick.rbegin(), tick.rend(), std::identity());
  };
  std::ranges::nth_element(ticks, ticks.end() - kOddTicks, {}, slowest_step);
  Histogram sum{};
  for (const Histogram& tick : std::span(ticks).first(ticks.size() - kOddTicks))
    std::ranges::transform(sum, tick, sum.begin(), std::plus());
  return sum;
}

void UsualTime::learn(const AnswerTimes::Answers& seen) {
  result_.latest = std::max(result_.latest, seen.latest);
  if (seen.counts != Histogram()) {
    recent_[ticks_++ % recent_.size()] = seen.counts;
    const Histogram answers = usual_answers();
    learned_ = 0s;
    for (size_t step = 0; step < answers.size() && !is_affordable(answers, {learned_}); ++step)
      learned_ = AnswerTimes::Answers::longest_in(step);
  }
  // A frozen process takes no new connection, so silence on one is an application that has just slowed down.
  // It counts until the answers that end it have had time to teach. A shard hears of the others' answers two
  // ticks late.
  if (seen.silence > learned_ + 2 * kTickPeriod) {
    guess_ = 2 * (seen.silence + kTickPeriod);
    ticks_to_guess_ = 2 * kOddTicks;
  }
  result_.allowance = std::max(learned_, ticks_to_guess_ > 0 ? guess_ : 0s);
  ticks_to_guess_ = std::max(ticks_to_guess_ - 1, 0);
}

}  // namespace seawall::admission

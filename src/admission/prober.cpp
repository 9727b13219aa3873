#include "admission/prober.hpp"

#include <algorithm>

namespace seawall::admission {
namespace {

/// A request may take several reads and the probe one, so it speaks for those that had this much of a start.
constexpr Duration kHeadStart = 3ms;
/// A server may get to a probe before the end of its backlog, so it is given a quarter as long again.
constexpr Duration kLongestCatchingUp = 500ms;
constexpr int kTicksToForget = 30;

}  // namespace

void Prober::on_probe(Instant now) {
  began_ = now;
  waiting_since_ = waiting_since_.value_or(now);
}

Instant Prober::on_answer(Instant now) {
  const Duration took = now - waiting_since_.value_or(now);
  const Instant caught_up = now + std::min(took / 4, kLongestCatchingUp);
  // What held up a recent probe may hold up a request that this one has passed. A stall is dealt with below.
  fastest_ = std::min(fastest_, took);
  if (took < 2 * kTickPeriod) jitter_ = std::max(jitter_, took - fastest_);
  waiting_since_.reset();
  // The probes that a stall has put in doubt make way for this one.
  for (Reading::Probe& probe : reading_.probes) probe.up_to = std::min(probe.up_to, reading_.up_to);
  reading_.up_to = began_ - kHeadStart;
  std::shift_left(reading_.probes.begin(), reading_.probes.end(), 1);
  reading_.probes.back() = {reading_.up_to, caught_up + jitter_};
  return caught_up;
}

Reading Prober::take_reading(Instant now) {
  // The probes before one that stalls may have reached other processes. The longer it stalls, the more of
  // them are in doubt.
  if (const Duration stall = now - waiting_since_.value_or(now) - kTickPeriod; stall > 0s)
    reading_.up_to = std::min(reading_.up_to, *waiting_since_ - 2 * stall);
  fastest_ = std::min(fastest_ + fastest_ / kTicksToForget, kTickPeriod);
  jitter_ -= jitter_ / kTicksToForget;
  return reading_;
}

}  // namespace seawall::admission

#include "steering/evidence/history.hpp"

#include <cmath>

namespace seawall::steering {

double FlapPenalty::of_change(Lever from, Lever to) {
  if (from == to || from == Lever::withdraw) return 0;
  return to == Lever::withdraw ? 1000 : 500;
}

double FlapPenalty::at(Instant now) const {
  constexpr Duration kHalfLife = 15min;
  return value_ == 0 ? 0 : value_ * std::exp2(-to_seconds(now - as_of_) / to_seconds(kHalfLife));
}

void FlapPenalty::add(double penalty, Instant now) {
  value_ = at(now) + penalty;
  as_of_ = now;
}

History::History(Levers levers, Instant now) : penalties(levers.size()) {
  epochs.push_back({now - 1h, std::move(levers)});
}

void History::record(const Levers& levers, Instant now) {
  constexpr Duration kSameEpoch = 3s;
  if (levers == newest().levers) return;
  for (size_t link = 0; link < levers.size(); ++link) {
    penalties[link].add(FlapPenalty::of_change(newest().levers[link], levers[link]), now);
  }
  if (now - newest().began < kSameEpoch) {
    epochs.back().levers = levers;
    return;
  }
  epochs.push_back({now, levers});
  if (epochs.size() > kMaxEpochs) {
    epochs.pop_front();
    ++oldest;
  }
}

EpochNumber History::epoch_at(Instant time) const {
  size_t index = epochs.size() - 1;
  while (index > 0 && epochs[index].began > time) --index;
  return oldest + index;
}

}  // namespace seawall::steering

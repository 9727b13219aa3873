#include "steering/evidence/history.hpp"

#include <cmath>

namespace seawall::steering {

FlapPenalty::Points FlapPenalty::of_change(Lever from, Lever to) const {
  if (from == to) return {};
  if (from == Lever::withdraw) return {0, 1000};
  return to == Lever::withdraw ? Points{withdrawal_, withdrawal_} : Points{500, 500};
}

FlapPenalty::Points FlapPenalty::at(Instant now) const {
  constexpr Duration kHalfLife = 15min;
  if (points_.cisco == 0 && points_.junos == 0) return {};
  const double left = std::exp2(-to_seconds(now - as_of_) / to_seconds(kHalfLife));
  return {points_.cisco * left, points_.junos * left};
}

void FlapPenalty::add(Points points, Instant now) {
  const Points before = at(now);
  points_ = {before.cisco + points.cisco, before.junos + points.junos};
  as_of_ = now;
}

bool FlapPenalty::affords(Lever from, Lever to, Instant now) const {
  constexpr double kMargin = 10;
  Points added = of_change(from, to);
  if (to == Lever::withdraw) added.junos += of_change(to, from).junos;
  const auto fits = [before = at(now), added](double Points::* vendor) {
    return added.*vendor == 0 || before.*vendor + added.*vendor <= kSuppressAbove.*vendor - kMargin;
  };
  return fits(&Points::cisco) && fits(&Points::junos);
}

History::History(Levers levers, Instant now) : penalties(levers.size()) {
  epochs.push_back({now - 1h, std::move(levers)});
}

void History::record(const Levers& levers, Instant now) {
  constexpr Duration kSameEpoch = 3s;
  if (levers == newest().levers) return;
  for (size_t link = 0; link < levers.size(); ++link) {
    // An announcement is a flap only to a neighbour that remembers a withdrawal.
    if (newest().levers[link] == Lever::withdraw && penalties[link].at(now).cisco < 1) continue;
    penalties[link].add(penalties[link].of_change(newest().levers[link], levers[link]), now);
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

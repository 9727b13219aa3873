#include "steering/evidence/history.hpp"

#include <cmath>

namespace seawall::steering {

FlapPenalty::Points FlapPenalty::of_change(ExportAction from, ExportAction to) const {
  if (from == to) return {};
  if (from == ExportAction::withdraw) return {0, 1000};
  return to == ExportAction::withdraw ? Points{withdrawal_, withdrawal_} : Points{500, 500};
}

FlapPenalty::Points FlapPenalty::at(Instant now) const {
  if (points_.cisco == 0 && points_.junos == 0) return {};
  const double left = std::exp2(-to_seconds(now - as_of_) / to_seconds(kHalfLife));
  return {points_.cisco * left, points_.junos * left};
}

void FlapPenalty::add(Points points, Instant now) {
  const Points before = at(now);
  points_ = {before.cisco + points.cisco, before.junos + points.junos};
  as_of_ = now;
}

bool FlapPenalty::affords(ExportAction from, ExportAction to, Instant now) const {
  constexpr double kMargin = 10;
  Points added = of_change(from, to);
  if (to == ExportAction::withdraw) added.junos += of_change(to, from).junos;
  const auto fits = [before = at(now), added](double Points::* vendor) {
    return added.*vendor == 0 || before.*vendor + added.*vendor <= kSuppressAbove.*vendor - kMargin;
  };
  return fits(&Points::cisco) && fits(&Points::junos);
}

History::History(ExportActions actions, Instant now) : penalties(actions.size()) {
  epochs.push_back({now - 1h, std::move(actions)});
}

void History::record(const ExportActions& actions, Instant now) {
  constexpr Duration kSameEpoch = 3s;
  if (actions == newest().actions) return;
  for (size_t link = 0; link < actions.size(); ++link) {
    // An announcement is a flap only to a neighbour that remembers a withdrawal.
    if (newest().actions[link] == ExportAction::withdraw && penalties[link].at(now).cisco < 1) continue;
    penalties[link].add(penalties[link].of_change(newest().actions[link], actions[link]), now);
  }
  for (std::deque<Epoch>* log : {&epochs, &sent}) {
    if (!log->empty() && now - log->back().began < kSameEpoch) {
      log->back().actions = actions;
    } else {
      log->push_back({now, actions});
    }
  }
  if (epochs.size() > kMaxEpochs) {
    epochs.pop_front();
    ++oldest;
  }
  while (sent.size() > kMaxSentEpochs || (sent.size() > 1 && now - sent[1].began > 1h)) sent.pop_front();
}

EpochNumber History::epoch_at(Instant time) const {
  size_t index = epochs.size() - 1;
  while (index > 0 && epochs[index].began > time) --index;
  return oldest + index;
}

}  // namespace seawall::steering

#include "steering/planner/planner.hpp"

#include <fmt/format.h>

#include <future>

#include "steering/planner/annealer.hpp"
#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

/// Says what would go wrong if this one change were left out.
std::string reason_for(LinkIndex link, Trial& trial, const Situation& situation, const Forecast& planned) {
  trial.pull(std::array{Pull(link, situation.start[link])});
  std::string reason = "shortens clients' paths";
  if (trial.breach_cost() > 0) {
    reason = "keeps enough sites announcing";
  } else if (const auto site = trial.worst_hit()) {
    const double without = trial.forecast().utilisation[*site];
    const std::string& name = situation.layout->sites[*site].name;
    const std::string_view when = situation.goal == Goal::shape ? " in an even flood" : "";
    reason = without > planned.utilisation[*site] + 0.01
                 ? fmt::format("relieves {}{}: {:.0f}% full, not {:.0f}%", name, when,
                               100 * planned.utilisation[*site], 100 * without)
                 : fmt::format("moves clients off {}, which is {:.0f}% full{}", name,
                               100 * planned.utilisation[*site], when);
  }
  trial.undo();
  return reason;
}

/// Proposes the levers that `improve` leaves a trial at, if the gain that it returns is clear.
template <class Improve>
Proposal propose_in(const Worlds& worlds, const Situation& situation, Improve improve) {
  Trial trial(worlds, situation);
  Proposal proposal{.goal = situation.goal, .without_changes = trial.forecast()};
  proposal.with_changes = proposal.without_changes;
  const double least_gain = kLeastGain * situation.reluctance;
  if (trial.trouble() < least_gain || improve(trial) < least_gain) return proposal;
  proposal.with_changes = trial.forecast();
  for (size_t link = 0; link < situation.start.size(); ++link) {
    const Lever lever = trial.levers()[link];
    if (lever == situation.start[link]) continue;
    proposal.changes.push_back({static_cast<LinkIndex>(link), situation.start[link], lever,
                                reason_for(link, trial, situation, proposal.with_changes)});
  }
  return proposal;
}

Worlds guess_worlds(const Situation& situation) {
  Worlds worlds = sketch_worlds(situation);
  fit_routes(worlds, situation);
  if (situation.goal == Goal::shape) {
    imagine_floods(worlds, *situation.layout);
  } else {
    attribute_load(worlds, situation);
  }
  return worlds;
}

}  // namespace

Proposal propose(const Situation& situation) {
  // A search finds the changes that happen to look good in its own worlds. Fresh ones show which really are.
  Situation afresh = situation;
  afresh.seed = ~situation.seed;
  std::future<Worlds> fresh_worlds = std::async(std::launch::async, guess_worlds, std::cref(afresh));
  Proposal found = search(guess_worlds(situation), situation);
  if (found.changes.empty()) return found;
  Levers levers = situation.start;
  for (const LeverChange& change : found.changes) levers[change.link] = change.to;
  return propose_in(fresh_worlds.get(), situation,
                    [&](Trial& trial) { return prune(trial, situation, levers); });
}

Proposal search(const Worlds& worlds, const Situation& situation) {
  return propose_in(worlds, situation, [&](Trial& trial) { return anneal(trial, situation); });
}

Prospect look_ahead(Situation situation, const std::vector<Pull>& pulls, bool replan) {
  const Worlds worlds = guess_worlds(situation);
  Forecast before = Trial(worlds, situation).forecast();
  for (const auto& [link, lever] : pulls) {
    situation.start[link] = lever;
    situation.fixed[link] = lever == Lever::withdraw;
  }
  return {std::move(before),
          replan ? search(worlds, situation).with_changes : Trial(worlds, situation).forecast()};
}

}  // namespace seawall::steering

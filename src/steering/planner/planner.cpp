#include "steering/planner/planner.hpp"

#include <fmt/format.h>

#include <future>
#include <ranges>

#include "steering/planner/annealer.hpp"
#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

/// Says what would go wrong if this one change were left out.
std::string reason_for(LinkIndex link, Trial& trial, const Situation& situation, const Forecast& planned) {
  const auto sites = std::views::iota(size_t{0}, situation.layout->sites.size());
  std::vector<double> harms;
  for (const size_t site : sites) harms.push_back(trial.harm_at(site));
  const bool is_needed = trial.apply(std::array{LinkAction(link, situation.start[link])}) == INFINITY;
  const auto more_harm_at = [&](size_t site) { return trial.harm_at(site) - harms[site]; };
  std::string reason = "shortens clients' paths";
  if (is_needed) {
    reason = "keeps enough sites announcing";
  } else if (const size_t site = std::ranges::max(sites, {}, more_harm_at); more_harm_at(site) > 0) {
    const double without = trial.forecast().utilisation[site];
    const std::string& name = situation.layout->sites[site].name;
    const std::string_view when = situation.goal == Goal::shape ? " in an even flood" : "";
    reason = without > planned.utilisation[site] + 0.01
                 ? fmt::format("relieves {}{}: {:.0f}% full, not {:.0f}%", name, when,
                               100 * planned.utilisation[site], 100 * without)
                 : fmt::format("moves clients off {}, which is {:.0f}% full{}", name,
                               100 * planned.utilisation[site], when);
  }
  trial.undo();
  return reason;
}

bool is_troubled(const Trial& trial, const Situation& situation) {
  return trial.breach().any() || trial.trouble() >= kLeastGain * situation.change_penalty;
}

/// Proposes the actions that `improve` leaves a trial at, if they mend a breach or the gain that it
/// returns is clear.
template <class Improve>
Proposal propose_in(std::span<const Worlds> worlds, const Situation& situation, Improve improve) {
  Trial trial(worlds, situation);
  Proposal proposal{.goal = situation.goal, .without_changes = trial.forecast()};
  proposal.with_changes = proposal.without_changes;
  if (!is_troubled(trial, situation)) return proposal;
  const Breach breach = trial.breach();
  const double gain = improve(trial);
  if (trial.breach() == breach && gain < kLeastGain * situation.change_penalty) return proposal;
  proposal.with_changes = trial.forecast();
  for (size_t link = 0; link < situation.start.size(); ++link) {
    const ExportAction action = trial.actions()[link];
    if (action == situation.start[link]) continue;
    proposal.changes.push_back({static_cast<LinkIndex>(link), situation.start[link], action,
                                reason_for(link, trial, situation, proposal.with_changes)});
  }
  return proposal;
}

Worlds guess_worlds(const Situation& situation) {
  Worlds worlds = sketch_worlds(situation);
  fit_routes(worlds, situation);
  price_path_changes(worlds, situation);
  if (situation.goal == Goal::shape) {
    imagine_floods(worlds, situation);
  } else {
    attribute_load(worlds, situation);
  }
  return worlds;
}

/// Shaping has time to spare. A high change penalty means that there is less left to find.
double effort_for(const Situation& situation) {
  constexpr double kPerLink = 120'000;
  constexpr size_t kMostLinks = 600;
  return (situation.goal == Goal::shape ? 2 : 1) * kPerLink *
         static_cast<double>(std::min(kMostLinks, situation.start.size())) / situation.change_penalty;
}

/// Guesses a set of worlds, and returns the best actions for those alone.
ExportActions draft(const Situation& situation, Worlds& worlds) {
  worlds = guess_worlds(situation);
  Trial trial({&worlds, 1}, situation);
  if (is_troubled(trial, situation)) anneal(trial, situation, effort_for(situation));
  return trial.actions();
}

}  // namespace

Proposal propose(const Situation& situation) {
  // A search finds the changes that happen to look good in its own worlds. The others show which really are.
  constexpr size_t kSets = 6;
  constexpr double kRefiningShare = 1.5;
  std::vector situations(kSets, situation);
  std::vector<Worlds> worlds(kSets);
  std::vector<std::future<ExportActions>> drafting;
  for (size_t set = 0; set < kSets; ++set) {
    situations[set].seed = Random(situation.seed * kSets + set)();
    drafting.push_back(
        std::async(std::launch::async, draft, std::cref(situations[set]), std::ref(worlds[set])));
  }
  std::vector<ExportActions> drafts(kSets);
  std::ranges::transform(drafting, drafts.begin(), &std::future<ExportActions>::get);
  return propose_in(worlds, situation, [&](Trial& trial) {
    return refine(trial, situation, drafts, kRefiningShare * effort_for(situation));
  });
}

Proposal search(std::span<const Worlds> worlds, const Situation& situation) {
  return propose_in(worlds, situation,
                    [&](Trial& trial) { return anneal(trial, situation, 2 * effort_for(situation)); });
}

Prospect look_ahead(Situation situation, const std::vector<LinkAction>& changes, bool replan,
                    const std::shared_ptr<const Layout>& resized) {
  const std::array worlds{guess_worlds(situation)};
  Forecast before = Trial(worlds, situation).forecast();
  if (resized) situation.layout = resized;
  for (const auto& [link, action] : changes) {
    situation.start[link] = action;
    situation.fixed[link] = action == ExportAction::withdraw;
  }
  return {std::move(before),
          replan ? search(worlds, situation).with_changes : Trial(worlds, situation).forecast()};
}

}  // namespace seawall::steering

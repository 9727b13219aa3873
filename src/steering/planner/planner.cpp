#include "steering/planner/planner.hpp"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "steering/planner/knob.hpp"
#include "steering/planner/trial.hpp"

namespace seawall::steering {
namespace {

/// Simulated annealing. Load that leaves one link mostly lands on the same neighbour's next one, so besides
/// single links it moves a neighbour's links together.
class Annealer {
 public:
  Annealer(Trial& trial, const Situation& situation)
      : trial_(trial),
        layout_(*situation.layout),
        start_(situation.start),
        random_(situation.seed, "search") {
    for (size_t link = 0; link < layout_.links.size(); ++link)
      links_by_neighbour_[layout_.links[link].asn].push_back(link);
  }

  /// Leaves the trial at the best levers found, and returns their gain.
  double anneal(int steps, double first_temperature) {
    Levers best = start_;
    double cost = 0;
    double best_cost = 0;
    for (int step = 0; step < steps; ++step) {
      choose_pulls();
      if (pulls_.empty()) continue;
      const double temperature =
          first_temperature * std::pow(KNOB(COOL, 0.02), static_cast<double>(step) / steps);
      const double rise = trial_.pull(pulls_);
      if (rise >= random_.exponential(temperature)) {
        trial_.undo();
        continue;
      }
      trial_.keep();
      cost += rise;
      if (cost < best_cost) std::tie(best_cost, best) = std::pair(cost, trial_.levers());
    }
    pulls_.clear();
    for (size_t link = 0; link < best.size(); ++link) add_pull(link, best[link]);
    trial_.pull(pulls_);
    trial_.keep();
    return -best_cost;
  }

 private:
  void choose_pulls() {
    pulls_.clear();
    const LinkIndex link = choose_link();
    const bool back = trial_.levers()[link] != start_[link] && random_.chance(0.4);
    const Lever lever = choose_lever();
    const double kind = random_.uniform();
    if (kind < KNOB(P_SITE, 0.05)) {
      for (const LinkIndex other : layout_.sites[layout_.links[link].site].links)
        add_pull(other, back ? start_[other] : lever);
    } else if (kind < KNOB(P_GROUP, 0.2)) {
      const bool everywhere = random_.chance(0.4);
      const bool spare_this = random_.chance(0.5);
      for (const LinkIndex other : links_by_neighbour_[layout_.links[link].asn]) {
        if (!everywhere && layout_.zone_of(other) != layout_.zone_of(link)) continue;
        const Lever raised =
            spare_this && other == link ? Lever::announce : std::max(lever, trial_.levers()[other]);
        add_pull(other, back ? start_[other] : raised);
      }
    } else {
      add_pull(link, back ? start_[link] : lever);
    }
  }

  Lever choose_lever() {
    const double pick = random_.uniform();
    if (pick < KNOB(P_OFF, 0.3)) return Lever::withdraw;
    if (pick < KNOB(P_ON, 0.6)) return Lever::announce;
    if (pick < KNOB(P_ONE, 0.85)) return Lever::prepend_1;
    return random_.chance(0.7) ? Lever::prepend_2 : Lever::prepend_3;
  }

  /// Any link, but more often one of a site that is in trouble.
  LinkIndex choose_link() {
    LinkIndex link = random_.below(layout_.links.size());
    for (int rivals = random_.chance(0.3) ? 8 : 0; rivals > 0; --rivals) {
      const LinkIndex rival = random_.below(layout_.links.size());
      if (trial_.site_cost(layout_.links[rival].site) > trial_.site_cost(layout_.links[link].site))
        link = rival;
    }
    return link;
  }

  void add_pull(LinkIndex link, Lever lever) {
    if (lever != trial_.levers()[link] && trial_.allows(link, lever)) pulls_.emplace_back(link, lever);
  }

  Trial& trial_;
  const Layout& layout_;
  const Levers& start_;
  Random random_;
  absl::flat_hash_map<config::Asn, std::vector<LinkIndex>> links_by_neighbour_;
  std::vector<Pull> pulls_;
};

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
  return search(guess_worlds(situation), situation);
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

Proposal search(const Worlds& worlds, const Situation& situation) {
  Trial trial(worlds, situation);
  Proposal proposal{.goal = situation.goal, .without_changes = trial.forecast()};
  proposal.with_changes = proposal.without_changes;
  const double min_gain = KNOB(GAIN, 0.002) * (1 + situation.fatigue);
  double trouble = trial.breach_cost();
  for (size_t site = 0; site < situation.layout->sites.size(); ++site) trouble += trial.site_cost(site);
  if (trouble < min_gain) return proposal;

  const int steps = KNOB(STEPS, 80) * situation.start.size();
  if (Annealer(trial, situation)
          .anneal(steps, situation.goal == Goal::shape ? KNOB(TEMP_SHAPE, 0.002) : KNOB(TEMP, 0.001)) <
      min_gain)
    return proposal;
  proposal.with_changes = trial.forecast();
  for (LinkIndex link = 0; link < situation.start.size(); ++link) {
    const Lever lever = trial.levers()[link];
    if (lever == situation.start[link]) continue;
    proposal.changes.push_back(
        {link, situation.start[link], lever, reason_for(link, trial, situation, proposal.with_changes)});
  }
  return proposal;
}

}  // namespace seawall::steering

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
  double anneal(double effort, double first_temperature, double trouble) {
    Levers best = start_;
    double cost = 0;
    double best_cost = 0;
    double temperature = first_temperature;
    for (double spent = 0; spent < effort; spent += 2) {
      choose_pulls();
      if (pulls_.empty()) continue;
      // The moves that are far too costly are also the slowest to evaluate, and they seldom get better.
      float& last_rise = last_rises_[key_of_pulls()];
      if (last_rise > KNOB(HOPELESS, 12) * temperature &&
          !random_.chance(KNOB(RETRY, 1) * temperature / last_rise + KNOB(RETRY0, 0.02)))
        continue;
      temperature = (trouble + cost) * first_temperature * std::pow(KNOB(COOL, 0.05), spent / effort);
      const double rise = trial_.pull(pulls_);
      spent += 50 + static_cast<double>(trial_.routes_changed());
      last_rise = static_cast<float>(rise);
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
    for (int pass = 0; pass < 2; ++pass) {
      for (LinkIndex link = 0; link < best.size(); ++link) {
        if (trial_.levers()[link] == start_[link]) continue;
        const double rise = trial_.pull(std::array{Pull(link, start_[link])});
        rise < 0 ? trial_.keep() : trial_.undo();
        best_cost += std::min(0.0, rise);
      }
    }
    return -best_cost;
  }

 private:
  void choose_pulls() {
    pulls_.clear();
    const LinkIndex link = choose_link();
    const std::vector<LinkIndex>& siblings = links_by_neighbour_[layout_.links[link].asn];
    const Levers& levers = trial_.levers();
    const Lever level =
        std::min(Lever::prepend_3,
                 levers[std::ranges::min(siblings, {}, [&](LinkIndex other) { return levers[other]; })]);
    const Lever behind = random_.chance(KNOB(P_OFF, 0.3)) ? Lever::withdraw : step(level, 1);
    double pick = random_.uniform();
    if ((pick -= KNOB(P_ALL, 0.01)) < 0) {
      const int by = random_.chance(0.5) ? 1 : -1;
      const size_t least = std::max<size_t>(2, siblings.size());
      for (size_t other = 0; other < levers.size(); ++other) {
        const bool stays = levers[other] == Lever::withdraw || (by < 0 && levers[other] == Lever::announce);
        if (!stays && links_by_neighbour_[layout_.links[other].asn].size() >= least)
          add_pull(other, step(levers[other], by));
      }
    } else if ((pick -= KNOB(P_SHIFT, 0.05)) < 0) {
      const int by = level == Lever::announce || random_.chance(0.4) ? 1 : -1;
      const bool all = random_.chance(KNOB(P_WHOLE, 0.8));
      for (const LinkIndex other : siblings) {
        if (levers[other] != Lever::withdraw && (all || by < 0 || levers[other] == level))
          add_pull(other, step(levers[other], by));
      }
    } else if ((pick -= KNOB(P_EXIT, 0.35)) < 0) {
      const bool with_this = random_.chance(0.8);
      for (const LinkIndex other : siblings) {
        if (other == link && with_this) {
          add_pull(other, level);
        } else if (layout_.zone_of(other) == layout_.zone_of(link) && levers[other] == level) {
          add_pull(other, behind);
        }
      }
    } else if ((pick -= KNOB(P_SITE, 0.02)) < 0) {
      for (const LinkIndex other : layout_.sites[layout_.links[link].site].links)
        add_pull(other, std::max(behind, levers[other]));
    } else if ((pick -= KNOB(P_ANY, 0.1)) < 0) {
      add_pull(link, static_cast<Lever>(random_.below(kLeverCount)));
    } else if (levers[link] != start_[link] && random_.chance(0.5)) {
      add_pull(link, start_[link]);
    } else {
      add_pull(link, levers[link] == level ? behind : level);
    }
  }

  [[nodiscard]] std::uint64_t key_of_pulls() const {
    std::uint64_t key = 0;
    for (const auto& [link, lever] : pulls_)
      key = (key + link * kLeverCount + static_cast<int>(lever) + 1) * 0x9e3779b97f4a7c15;
    return key;
  }

  static Lever step(Lever lever, int by) { return static_cast<Lever>(static_cast<int>(lever) + by); }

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
  absl::flat_hash_map<std::uint64_t, float> last_rises_;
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
  const double min_gain = kLeastGain * situation.reluctance;
  double trouble = trial.breach_cost();
  for (size_t site = 0; site < situation.layout->sites.size(); ++site) trouble += trial.site_cost(site);
  if (trouble < min_gain) return proposal;

  const double steps = KNOB(STEPS, 25000) * situation.start.size();
  if (Annealer(trial, situation)
          .anneal(steps,
                  situation.goal == Goal::shape ? KNOB(TEMP_SHAPE, 0.04) / situation.reluctance
                                                : KNOB(TEMP, 0.02),
                  trouble) < min_gain)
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

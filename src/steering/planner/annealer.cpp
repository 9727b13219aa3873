// A neighbour with many links to us uses only its least prepended ones, which we call its front. How far the
// front is prepended decides how much the neighbour attracts, and which links are in it decides where that
// lands. Most moves change one of the two and keep the other; moves that ignore this are mostly ruinous.
#include "steering/planner/annealer.hpp"

#include <absl/container/flat_hash_map.h>

#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

constexpr double kEffortPerLink = 25'000;  // In routes that change.
constexpr double kMostEffort = 20e6;
constexpr double kEffortPerTrial = 50;
constexpr double kEffortPerDraw = 2;

// Temperatures are shares of the present cost, so a search that is trapped somewhere bad stays hot.
constexpr double kShapingHeat = 0.04;
constexpr double kReliefHeat = 0.01;
constexpr double kCooling = 0.05;

Lever stepped(Lever lever, int by) {
  return static_cast<Lever>(static_cast<int>(lever) + by);
}

class Annealer {
 public:
  Annealer(Trial& trial, const Situation& situation)
      : trial_(trial),
        levers_(trial.levers()),
        layout_(*situation.layout),
        start_(situation.start),
        first_heat_(situation.goal == Goal::shape ? kShapingHeat / situation.reluctance : kReliefHeat),
        random_(situation.seed, "search") {
    for (size_t link = 0; link < layout_.links.size(); ++link)
      links_by_neighbour_[layout_.links[link].asn].push_back(link);
  }

  double run() {
    const double effort = std::min(kMostEffort, kEffortPerLink * static_cast<double>(start_.size()));
    const double trouble = trial_.trouble();
    std::pair<double, Levers> best{0, start_};
    double temperature = trouble * first_heat_;
    for (double spent = 0; spent < effort; spent += kEffortPerDraw) {
      draw_move();
      if (pulls_.empty()) continue;
      float& last_rise = last_rises_[key_of_pulls()];
      if (is_hopeless(last_rise, temperature)) continue;
      temperature = std::max(kLeastGain, trouble + cost_) * first_heat_ * std::pow(kCooling, spent / effort);
      last_rise = static_cast<float>(trial_.pull(pulls_));
      spent += kEffortPerTrial + static_cast<double>(trial_.work());
      keep_if_below(last_rise, random_.exponential(temperature));
      if (cost_ < best.first) best = {cost_, levers_};
    }
    return prune(best.second);
  }

  double prune(const Levers& levers) {
    pulls_.clear();
    for (size_t link = 0; link < start_.size(); ++link) add_pull(link, levers[link]);
    keep_if_below(trial_.pull(pulls_), INFINITY);
    for (int pass = 0; pass < 2; ++pass) {
      for (size_t link = 0; link < start_.size(); ++link) {
        take_back(link, [](LinkIndex) { return true; });
        take_back(link, [&](LinkIndex sibling) { return layout_.zone_of(sibling) == layout_.zone_of(link); });
        take_back(link, [&](LinkIndex sibling) { return sibling == link; });
      }
    }
    return -cost_;
  }

 private:
  void keep_if_below(double rise, double limit) {
    if (rise >= limit) return trial_.undo();
    trial_.keep();
    cost_ += rise;
  }

  /// The moves that were far too costly last time are also the slowest to evaluate, so few are tried again.
  bool is_hopeless(double last_rise, double temperature) {
    return last_rise > 12 * temperature && !random_.chance(0.02 + temperature / last_rise);
  }

  /// Undoes the changes to some of the link's siblings, if they do not earn their price.
  template <class Chosen>
  void take_back(LinkIndex link, Chosen chosen) {
    if (levers_[link] == start_[link]) return;
    pulls_.clear();
    for (const LinkIndex sibling : siblings_of(link)) {
      if (chosen(sibling)) add_pull(sibling, start_[sibling]);
    }
    keep_if_below(trial_.pull(pulls_), 0);
  }

  void draw_move() {
    pulls_.clear();
    const LinkIndex link = draw_link();
    const std::vector<LinkIndex>& siblings = siblings_of(link);
    Lever front = Lever::prepend_3;
    for (const LinkIndex sibling : siblings) front = std::min(front, levers_[sibling]);
    const Lever behind = random_.chance(0.3) ? Lever::withdraw : stepped(front, 1);

    const std::uint64_t percent = random_.below(100);
    if (percent < 1) {
      shift_neighbours_with(std::max<size_t>(2, siblings.size()));
    } else if (percent < 6) {
      const int by = front == Lever::announce || random_.chance(0.4) ? 1 : -1;
      for (const LinkIndex sibling : siblings) shift(sibling, by);
    } else if (percent < 41) {
      change_exit(link, front, behind);
    } else if (percent < 43) {
      for (const LinkIndex own : layout_.sites[layout_.links[link].site].links)
        add_pull(own, std::max(behind, levers_[own]));
    } else if (percent < 53) {
      add_pull(link, static_cast<Lever>(random_.below(kLeverCount)));
    } else if (levers_[link] != start_[link] && random_.chance(0.5)) {
      add_pull(link, start_[link]);
    } else {
      add_pull(link, levers_[link] == front ? behind : front);
    }
  }

  /// Any link, but more often one of a site that is in trouble.
  LinkIndex draw_link() {
    const auto cost_at = [&](LinkIndex link) { return trial_.site_cost(layout_.links[link].site); };
    LinkIndex link = random_.below(layout_.links.size());
    for (int rivals = random_.chance(0.3) ? 8 : 0; rivals > 0; --rivals) {
      const LinkIndex rival = random_.below(layout_.links.size());
      if (cost_at(rival) > cost_at(link)) link = rival;
    }
    return link;
  }

  /// Moves the large carriers together. One alone would only pass its load to the others.
  void shift_neighbours_with(size_t least_links) {
    const int by = random_.chance(0.5) ? 1 : -1;
    for (size_t link = 0; link < levers_.size(); ++link) {
      if (siblings_of(link).size() >= least_links) shift(link, by);
    }
  }

  void shift(LinkIndex link, int by) {
    const bool can_step = levers_[link] != Lever::withdraw && (by > 0 || levers_[link] != Lever::announce);
    if (can_step) add_pull(link, stepped(levers_[link], by));
  }

  /// Makes the link its neighbour's only front link in its zone, or now and then leaves none there.
  void change_exit(LinkIndex link, Lever front, Lever behind) {
    const bool keep_one = random_.chance(0.8);
    for (const LinkIndex sibling : siblings_of(link)) {
      if (sibling == link && keep_one) {
        add_pull(sibling, front);
      } else if (layout_.zone_of(sibling) == layout_.zone_of(link) && levers_[sibling] == front) {
        add_pull(sibling, behind);
      }
    }
  }

  void add_pull(LinkIndex link, Lever lever) {
    if (lever != levers_[link] && trial_.allows(link, lever)) pulls_.emplace_back(link, lever);
  }

  /// All our links to the same neighbour, this one among them.
  const std::vector<LinkIndex>& siblings_of(LinkIndex link) {
    return links_by_neighbour_[layout_.links[link].asn];
  }

  [[nodiscard]] std::uint64_t key_of_pulls() const {
    std::uint64_t key = 0;
    for (const auto& [link, lever] : pulls_)
      key = (key + link * kLeverCount + static_cast<int>(lever) + 1) * 0x9e3779b97f4a7c15;
    return key;
  }

  Trial& trial_;
  const Levers& levers_;
  const Layout& layout_;
  const Levers& start_;
  double first_heat_;
  Random random_;
  absl::flat_hash_map<config::Asn, std::vector<LinkIndex>> links_by_neighbour_;
  absl::flat_hash_map<std::uint64_t, float> last_rises_;
  std::vector<Pull> pulls_;
  double cost_ = 0;  // Over that of the start.
};

}  // namespace

double anneal(Trial& trial, const Situation& situation) {
  return Annealer(trial, situation).run();
}

double prune(Trial& trial, const Situation& situation, const Levers& levers) {
  return Annealer(trial, situation).prune(levers);
}

}  // namespace seawall::steering

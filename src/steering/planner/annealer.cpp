// A neighbour with many links to us uses only its least prepended ones, which we call its front. How far the
// front is prepended decides how much the neighbour attracts, and which links are in it decides where that
// lands. Most moves change one of the two and keep the other; moves that ignore this are mostly ruinous.
#include "steering/planner/annealer.hpp"

#include <absl/container/flat_hash_map.h>

#include "steering/planner/prices.hpp"

namespace seawall::steering {
namespace {

// Effort is in offers weighed, or their equivalent.
constexpr double kEffortPerTrial = 100;
constexpr double kEffortPerDraw = 30;

// Temperatures are shares of the present cost, so a search that is trapped somewhere bad stays hot.
constexpr double kShapingHeat = 0.015;
constexpr double kReliefHeat = 0.025;
constexpr double kCooling = 0.015;
constexpr double kRefiningHeat = 0.3;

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
    absl::flat_hash_map<config::Asn, std::vector<LinkIndex>> by_neighbour;
    for (size_t link = 0; link < layout_.links.size(); ++link)
      by_neighbour[layout_.links[link].asn].push_back(link);
    for (const Layout::Link& link : layout_.links) siblings_.push_back(by_neighbour[link.asn]);
  }

  double search(double effort) {
    cascade(effort / 4);
    return anneal(effort, first_heat_, kCooling);
  }

  double refine(std::span<const Levers> drafts, double effort) {
    for (const Levers& draft : drafts) {
      go_to(draft);
      prune(effort / 4 / static_cast<double>(drafts.size()));
    }
    go_to(best_.levers);
    return anneal(effort, first_heat_ * kRefiningHeat, kCooling / kRefiningHeat);
  }

 private:
  double anneal(double effort, double heat, double cooling) {
    double temperature = trouble_ * heat;
    for (const double began = spent_; spent_ - began < effort; spent_ += kEffortPerDraw) {
      const std::uint64_t kind = draw_move();
      if (pulls_.empty()) continue;
      float& last_rise = last_rises_[kind];
      if (is_hopeless(last_rise, temperature)) continue;
      temperature =
          std::max(kLeastGain, trouble_ + cost_) * heat * std::pow(cooling, (spent_ - began) / effort);
      last_rise = static_cast<float>(try_pulls(random_.exponential(temperature)));
    }
    go_to(best_.levers);
    mend();
    prune(effort / 4);
    return -cost_;
  }

  /// Leaves to chance nothing that a limit demands.
  void mend() {
    for (size_t link = 0; link < start_.size() && trial_.breach().any(); ++link) {
      pulls_.clear();
      if (levers_[link] == Lever::withdraw) add_pull(link, Lever::announce);
      try_pulls(0);
    }
  }

  /// A transit with thousands of peers draws much of the internet to one link, however that is prepended.
  /// Withdrawing it only passes all of that to the next such transit, and nothing improves until the last has
  /// gone. So this withdraws the fullest link over and over, and stops where that was best.
  void cascade(double effort) {
    const double until = spent_ + effort;
    std::vector<bool> is_needed(start_.size());
    for (size_t step = 0; step < start_.size() / 5 && spent_ < until; ++step) {
      std::pair<double, LinkIndex> fullest{1, 0};
      for (size_t link = 0; link < start_.size(); ++link) {
        if (trial_.allows(link, Lever::withdraw) && !is_needed[link])
          fullest = std::max(fullest, {trial_.fullness_of(link), link});
      }
      if (fullest.first <= 1) break;
      spent_ += static_cast<double>(start_.size()) * kEffortPerDraw;
      pulls_.assign(1, {fullest.second, Lever::withdraw});
      is_needed[fullest.second] = try_pulls(INFINITY) == INFINITY;
    }
    go_to(best_.levers);
  }

  /// Takes back the changes that do not earn their price.
  void prune(double effort) {
    const double until = spent_ + effort;
    for (size_t step = 0; step < 2 * start_.size() && spent_ < until; ++step) {
      const LinkIndex link = step % start_.size();
      take_back(link, [](LinkIndex) { return true; });
      take_back(link, [&](LinkIndex sibling) { return layout_.zone_of(sibling) == layout_.zone_of(link); });
      take_back(link, [&](LinkIndex sibling) { return sibling == link; });
    }
  }

  /// Keeps the pulls if they lessen a breach, or raise the cost by less than `limit`. Returns the rise.
  double try_pulls(double limit) {
    const Breach breach = trial_.breach();
    const double rise = trial_.pull(pulls_, limit);
    spent_ += kEffortPerTrial + static_cast<double>(trial_.work());
    if (rise == INFINITY || (rise >= limit && trial_.breach() == breach)) {
      trial_.undo();
    } else {
      trial_.keep();
      cost_ += rise;
      if (trial_.breach() < best_.breach || cost_ < best_.cost) best_ = {trial_.breach(), cost_, levers_};
    }
    return rise;
  }

  void go_to(const Levers& levers) {
    pulls_.clear();
    for (size_t link = 0; link < start_.size(); ++link) add_pull(link, levers[link]);
    try_pulls(INFINITY);
  }

  /// The moves that were far too costly last time are also the slowest to evaluate, so few are tried again.
  bool is_hopeless(double last_rise, double temperature) {
    return last_rise > 12 * temperature && !random_.chance(0.04 + 2 * temperature / last_rise);
  }

  /// Undoes the changes to some of the link's siblings, if they do not earn their price.
  template <class Chosen>
  void take_back(LinkIndex link, Chosen chosen) {
    if (levers_[link] == start_[link]) return;
    pulls_.clear();
    for (const LinkIndex sibling : siblings_of(link)) {
      if (chosen(sibling)) add_pull(sibling, start_[sibling]);
    }
    try_pulls(0);
  }

  /// Fills pulls_, and returns a number that the same move has whenever it is drawn.
  std::uint64_t draw_move() {
    pulls_.clear();
    const LinkIndex link = draw_link();
    const std::vector<LinkIndex>& siblings = siblings_of(link);
    Lever front = Lever::prepend_3;
    for (const LinkIndex sibling : siblings) front = std::min(front, levers_[sibling]);
    const Lever behind = random_.chance(0.45) ? Lever::withdraw : stepped(front, 1);

    const std::uint64_t draw = random_.below(1000);
    if (levers_[link] == front && siblings.size() > 1 && random_.chance(0.3)) {
      hand_over(link, behind);
    } else if (draw < 5) {
      const int by = random_.chance(0.5) ? 1 : -1;
      const size_t least_links = std::max<size_t>(2, siblings.size());
      shift_neighbours_with(least_links, by);
      return least_links * 4 + by + 1;
    } else if (draw < 55) {
      const int by = front == Lever::announce || random_.chance(0.4) ? 1 : -1;
      for (const LinkIndex sibling : siblings) shift(sibling, by);
      return (siblings.front() * kLeverCount + static_cast<int>(front)) * 4 + by + 2;
    } else if (draw < 405) {
      change_exit(link, front, behind);
    } else if (draw < 425) {
      for (const LinkIndex own : layout_.sites[layout_.links[link].site].links)
        add_pull(own, std::max(behind, levers_[own]));
    } else if (draw < 530) {
      add_pull(link, static_cast<Lever>(random_.below(kLeverCount)));
    } else if (levers_[link] != start_[link] && random_.chance(0.5)) {
      add_pull(link, start_[link]);
    } else {
      add_pull(link, levers_[link] == front ? behind : front);
    }
    return key_of_pulls();
  }

  /// Gives the link's place in the front to a sibling, most often one in its zone.
  void hand_over(LinkIndex link, Lever behind) {
    const std::vector<LinkIndex>& siblings = siblings_of(link);
    LinkIndex heir = link;
    for (int tries = 4; tries > 0; --tries) {
      heir = siblings[random_.below(siblings.size())];
      if (layout_.zone_of(heir) == layout_.zone_of(link)) break;
    }
    add_pull(heir, levers_[link]);
    add_pull(link, behind);
  }

  /// Any link, but more often one of a site that is in trouble.
  LinkIndex draw_link() {
    const auto cost_at = [&](LinkIndex link) { return trial_.harm_at(layout_.links[link].site); };
    LinkIndex link = random_.below(layout_.links.size());
    if (!random_.chance(0.3)) return link;
    double worst = cost_at(link);
    for (int rivals = 8; rivals > 0; --rivals) {
      const LinkIndex rival = random_.below(layout_.links.size());
      if (const double cost = cost_at(rival); cost > worst) std::tie(worst, link) = std::pair(cost, rival);
    }
    return link;
  }

  /// Moves the large carriers together. One alone would only pass its load to the others.
  void shift_neighbours_with(size_t least_links, int by) {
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
  [[nodiscard]] const std::vector<LinkIndex>& siblings_of(LinkIndex link) const { return siblings_[link]; }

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
  std::vector<std::vector<LinkIndex>> siblings_;
  absl::flat_hash_map<std::uint64_t, float> last_rises_;
  std::vector<Pull> pulls_;
  double cost_ = 0;  // Over that of the start.
  double spent_ = 0;
  double trouble_ = trial_.trouble();
  struct {
    Breach breach;
    double cost = 0;
    Levers levers;
  } best_{trial_.breach(), 0, start_};
};

}  // namespace

double anneal(Trial& trial, const Situation& situation, double effort) {
  return Annealer(trial, situation).search(effort);
}

double refine(Trial& trial, const Situation& situation, std::span<const Levers> drafts, double effort) {
  return Annealer(trial, situation).refine(drafts, effort);
}

}  // namespace seawall::steering

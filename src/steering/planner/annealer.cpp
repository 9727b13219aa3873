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
constexpr double kHeat = 0.02;
constexpr double kCooling = 0.008;
constexpr double kRefiningHeat = 0.3;

ExportAction stepped(ExportAction action, int by) {
  return static_cast<ExportAction>(static_cast<int>(action) + by);
}

class Annealer {
 public:
  Annealer(Trial& trial, const Situation& situation)
      : trial_(trial),
        actions_(trial.actions()),
        layout_(*situation.layout),
        start_(situation.start),
        random_(situation.seed, "search") {}

  double search(double effort) {
    cascade(effort / 4);
    return anneal(effort, kHeat, kCooling);
  }

  double refine(std::span<const ExportActions> drafts, double effort) {
    for (const ExportActions& draft : drafts) {
      go_to(draft);
      prune(effort / 4 / static_cast<double>(drafts.size()));
    }
    go_to(best_.actions);
    return anneal(effort, kHeat * kRefiningHeat, kCooling / kRefiningHeat);
  }

 private:
  double anneal(double effort, double heat, double cooling) {
    double temperature = trouble_ * heat;
    for (const double began = spent_; spent_ - began < effort; spent_ += kEffortPerDraw) {
      const std::uint64_t kind = draw_move();
      if (changes_.empty()) continue;
      float& last_rise = last_rises_[kind];
      if (is_hopeless(last_rise, temperature)) continue;
      temperature =
          std::max(kLeastGain, trouble_ + cost_) * heat * std::pow(cooling, (spent_ - began) / effort);
      last_rise = static_cast<float>(try_changes(random_.exponential(temperature)));
    }
    go_to(best_.actions);
    mend();
    prune(effort / 4);
    return -cost_;
  }

  /// Leaves to chance nothing that a limit demands.
  void mend() {
    for (size_t link = 0; link < start_.size() && trial_.breach().any(); ++link) {
      changes_.clear();
      if (actions_[link] == ExportAction::withdraw) add_change(link, ExportAction::announce);
      try_changes(0);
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
        if (trial_.allows(link, ExportAction::withdraw) && !is_needed[link])
          fullest = std::max(fullest, {trial_.fullness_of(link), link});
      }
      if (fullest.first <= 1) break;
      spent_ += static_cast<double>(start_.size()) * kEffortPerDraw;
      changes_.assign(1, {fullest.second, ExportAction::withdraw});
      is_needed[fullest.second] = try_changes(INFINITY) == INFINITY;
    }
    go_to(best_.actions);
  }

  /// Takes back the changes that do not earn their price.
  void prune(double effort) {
    const double until = spent_ + effort;
    for (size_t step = 0; step < 2 * start_.size() && spent_ < until; ++step) {
      const LinkIndex link = step % start_.size();
      take_back(link, layout_.siblings_of(link));
      take_back(link, {link});
    }
  }

  /// Keeps the changes if they lessen a breach, or raise the cost by less than `limit`. Returns the rise.
  double try_changes(double limit) {
    const Breach breach = trial_.breach();
    const double rise = trial_.apply(changes_, limit);
    spent_ += kEffortPerTrial + static_cast<double>(trial_.work());
    if (rise == INFINITY || (rise >= limit && trial_.breach() == breach)) {
      trial_.undo();
    } else {
      trial_.keep();
      cost_ += rise;
      if (trial_.breach() < best_.breach || cost_ < best_.cost) best_ = {trial_.breach(), cost_, actions_};
    }
    return rise;
  }

  void go_to(const ExportActions& actions) {
    changes_.clear();
    for (size_t link = 0; link < start_.size(); ++link) add_change(link, actions[link]);
    try_changes(INFINITY);
  }

  /// The moves that were far too costly last time are also the slowest to evaluate, so few are tried again.
  bool is_hopeless(double last_rise, double temperature) {
    return last_rise > 12 * temperature && !random_.chance(0.04 + 2 * temperature / last_rise);
  }

  /// If the link has changed, undoes the changes to a group that it is in, unless they earn their price.
  void take_back(LinkIndex link, const std::vector<LinkIndex>& group) {
    if (actions_[link] == start_[link]) return;
    changes_.clear();
    for (const LinkIndex member : group) add_change(member, start_[member]);
    try_changes(0);
  }

  /// Fills changes_, and returns a number that the same move has whenever it is drawn.
  std::uint64_t draw_move() {
    changes_.clear();
    const LinkIndex link = draw_link();
    const std::vector<LinkIndex>& siblings = layout_.siblings_of(link);
    ExportAction front = ExportAction::prepend_3;
    for (const LinkIndex sibling : siblings) front = std::min(front, actions_[sibling]);
    const ExportAction behind = random_.chance(0.45) ? ExportAction::withdraw : stepped(front, 1);

    const std::uint64_t draw = random_.below(1000);
    if (actions_[link] == front && siblings.size() > 1 && random_.chance(0.3)) {
      hand_over(link, behind);
    } else if (draw < 5) {
      const int by = random_.chance(0.5) ? 1 : -1;
      const size_t least_links = std::max<size_t>(2, siblings.size());
      shift_neighbours_with(least_links, by);
      return least_links * 4 + by + 1;
    } else if (draw < 150) {
      const int by = front == ExportAction::announce || random_.chance(0.4) ? 1 : -1;
      for (const LinkIndex sibling : siblings) shift(sibling, by);
      return (siblings.front() * kActionCount + static_cast<int>(front)) * 4 + by + 2;
    } else if (draw < 450) {
      change_exit(link, front, behind);
    } else if (draw < 550) {
      add_change(link, static_cast<ExportAction>(random_.below(kActionCount)));
    } else if (actions_[link] != start_[link] && random_.chance(0.5)) {
      add_change(link, start_[link]);
    } else {
      add_change(link, actions_[link] == front ? behind : front);
    }
    return key_of_changes();
  }

  /// Gives the link's place in the front to a sibling, most often one in its zone.
  void hand_over(LinkIndex link, ExportAction behind) {
    const std::vector<LinkIndex>& siblings = layout_.siblings_of(link);
    LinkIndex heir = link;
    for (int tries = 4; tries > 0; --tries) {
      heir = siblings[random_.below(siblings.size())];
      if (layout_.zone_of(heir) == layout_.zone_of(link)) break;
    }
    add_change(heir, actions_[link]);
    add_change(link, behind);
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
    for (size_t link = 0; link < actions_.size(); ++link) {
      if (layout_.siblings_of(link).size() >= least_links) shift(link, by);
    }
  }

  void shift(LinkIndex link, int by) {
    const bool can_step =
        actions_[link] != ExportAction::withdraw && (by > 0 || actions_[link] != ExportAction::announce);
    if (can_step) add_change(link, stepped(actions_[link], by));
  }

  /// Makes the link its neighbour's only front link in its zone, or now and then leaves none there.
  void change_exit(LinkIndex link, ExportAction front, ExportAction behind) {
    const bool keep_one = random_.chance(0.8);
    for (const LinkIndex sibling : layout_.siblings_of(link)) {
      if (sibling == link && keep_one) {
        add_change(sibling, front);
      } else if (layout_.zone_of(sibling) == layout_.zone_of(link) && actions_[sibling] == front) {
        add_change(sibling, behind);
      }
    }
  }

  void add_change(LinkIndex link, ExportAction action) {
    if (action != actions_[link] && trial_.allows(link, action)) changes_.emplace_back(link, action);
  }

  [[nodiscard]] std::uint64_t key_of_changes() const {
    std::uint64_t key = 0;
    for (const auto& [link, action] : changes_)
      key = (key + link * kActionCount + static_cast<int>(action) + 1) * 0x9e3779b97f4a7c15;
    return key;
  }

  Trial& trial_;
  const ExportActions& actions_;
  const Layout& layout_;
  const ExportActions& start_;
  Random random_;
  absl::flat_hash_map<std::uint64_t, float> last_rises_;
  std::vector<LinkAction> changes_;
  double cost_ = 0;  // Over that of the start.
  double spent_ = 0;
  double trouble_ = trial_.trouble();
  struct {
    Breach breach;
    double cost = 0;
    ExportActions actions;
  } best_{trial_.breach(), 0, start_};
};

}  // namespace

double anneal(Trial& trial, const Situation& situation, double effort) {
  return Annealer(trial, situation).search(effort);
}

double refine(Trial& trial, const Situation& situation, std::span<const ExportActions> drafts,
              double effort) {
  return Annealer(trial, situation).refine(drafts, effort);
}

}  // namespace seawall::steering

// The cost of a set of actions once routes have settled, kept up to date as actions are tried and taken back:
// the price of the changes, and the mean of what they do to clients in several sets of worlds.
#pragma once

#include "steering/planner/appraisal.hpp"
#include "steering/planner/limits.hpp"

namespace seawall::steering {

class Trial {
 public:
  /// The situation must outlive this.
  Trial(std::span<const Worlds> worlds, const Situation& situation);

  /// Whether the link is ours to set so: it is not fixed, and no neighbour would damp it.
  [[nodiscard]] bool allows(LinkIndex link, ExportAction action) const {
    return prices_[link][static_cast<size_t>(action)] >= 0;
  }

  /// Applies actions, each link at most once, and returns how much the cost rose. Follow it with keep() or
  /// undo(). Only undo() may follow a rise of `limit` or more, which may be a rough one. The rise is infinite
  /// if the changes go further past a limit, or take a network's last route.
  double apply(std::span<const LinkAction> changes, double limit = INFINITY);
  void keep();
  void undo();

  [[nodiscard]] const ExportActions& actions() const { return actions_; }
  /// What the last apply() took, in offers weighed or their equivalent.
  [[nodiscard]] size_t work() const { return work_; }
  /// How much of its site's capacity the link alone takes.
  [[nodiscard]] double fullness_of(LinkIndex link) const { return appraisals_.front().fullness_of(link); }
  /// The cost of overload there.
  [[nodiscard]] double harm_at(SiteIndex site) const;
  [[nodiscard]] Breach breach() const { return limits_.breach(); }
  /// The cost of overload and of lacking routes: all that a plan could save.
  [[nodiscard]] double trouble() const;
  [[nodiscard]] Forecast forecast() const;

 private:
  void price_actions();

  const Situation& situation_;
  const Layout& layout_;
  std::vector<Appraisal> appraisals_;
  ExportActions actions_;
  std::vector<std::array<float, kActionCount>> prices_;  // Negative where it is not allowed.
  Limits limits_;

  std::vector<LinkAction> old_actions_;
  size_t work_ = 0;
};

}  // namespace seawall::steering

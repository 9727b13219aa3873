// The cost of a set of levers once routes have settled, kept up to date as levers are tried and taken back.
// It is the mean over the worlds, at the prices in prices.hpp.
#pragma once

#include <span>

#include "steering/planner/worlds.hpp"

namespace seawall::steering {

class Trial {
 public:
  /// Both must outlive this.
  Trial(const Worlds& worlds, const Situation& situation);

  /// Whether the link is ours to set so: it is not fixed, and no neighbour would damp it.
  [[nodiscard]] bool allows(LinkIndex link, Lever lever) const {
    return prices_[link][static_cast<size_t>(lever)] >= 0;
  }

  /// Pulls levers, each link at most once, and returns how much the cost rose. Follow it with keep() or
  /// undo().
  double pull(std::span<const Pull> pulls);
  void keep();
  void undo();

  [[nodiscard]] const Levers& levers() const { return levers_; }
  /// What the last pull took, in changed routes. Weighing sixteen offers counts as one, if that comes to
  /// more.
  [[nodiscard]] size_t work() const {
    return std::max(routes_.changes().size(), routes_.offers_weighed() / 16);
  }
  [[nodiscard]] double site_cost(SiteIndex site) const { return site_costs_[site]; }
  /// The site whose cost rose most in the last pull, if any did.
  [[nodiscard]] std::optional<SiteIndex> worst_hit() const;
  /// What the rules that keep the mesh reachable add to the cost. Zero while they are kept.
  [[nodiscard]] double breach_cost() const;
  /// The cost of overload and of broken rules: all that a plan could save.
  [[nodiscard]] double trouble() const;
  [[nodiscard]] Forecast forecast() const;

 private:
  struct Load {
    Amounts bits_per_s{};
    Amounts packets_per_s{};
    Amounts client_share{};
  };

  void price_levers();
  void price_distances();
  void price_large_sources();
  void set_limits();
  void set_lever(LinkIndex link, Lever lever);
  double move(std::uint32_t sender, Lanes from, Lanes to);
  Load& load_to_change(std::int16_t link);
  /// The site's clients, each weighed by `harm` of the loss on its link.
  template <class Harm>
  [[nodiscard]] float weigh_losses(SiteIndex site, float headroom, Harm harm) const;
  [[nodiscard]] float cost_at(SiteIndex site) const;

  const Worlds& worlds_;
  const Situation& situation_;
  const Layout& layout_;
  Routes routes_;
  Levers levers_;
  std::vector<std::array<float, kLeverCount>> prices_;  // Negative where it is not allowed.
  std::vector<std::uint32_t> sender_at_;                // By node.
  std::vector<Lanes> first_links_;                      // By sender.
  std::vector<std::vector<float>> distance_costs_;      // By zone, then by link + 1, with "no route" first.
  std::vector<Load> loads_;                             // By link + 1, likewise.
  std::vector<Amounts> risks_;  // By site, when shaping: the cost for each client and bit/s.
  std::vector<double> site_costs_;
  int dark_sites_ = 0;
  int transit_sites_ = 0;
  int max_dark_sites_ = 0;
  int min_transit_sites_ = 0;

  std::vector<Pull> old_levers_;
  std::vector<std::pair<size_t, Load>> old_loads_;
  std::vector<std::pair<SiteIndex, double>> old_costs_;
  std::vector<std::uint32_t> load_saved_in_;  // The number of the pull that last saved it.
  std::vector<std::uint32_t> cost_saved_in_;
  std::uint32_t pulls_ = 0;
};

}  // namespace seawall::steering

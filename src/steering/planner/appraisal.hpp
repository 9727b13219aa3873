// What a set of actions costs clients in one set of worlds, kept up to date as actions are tried and taken
// back. It is the mean over the worlds and their floods, at the prices in prices.hpp.
#pragma once

#include "steering/planner/catchments.hpp"

namespace seawall::steering {

class Appraisal {
 public:
  /// The situation must outlive this.
  Appraisal(const Worlds& worlds, const Situation& situation);

  /// Returns how much the cost rose. Follow it with keep() or undo().
  double apply(std::span<const LinkAction> changes);
  void keep();
  void undo();

  /// What the last apply() took, in offers weighed or their equivalent.
  [[nodiscard]] size_t work() const { return work_; }
  /// Whether the last apply() left clients without a route, in any world, who had one at the start.
  [[nodiscard]] bool takes_a_route() const;
  /// Of the clients.
  [[nodiscard]] float unrouted_share() const;
  /// The part of the site's cost that is due to overload.
  [[nodiscard]] double harm_at(SiteIndex site) const;
  /// How much of its site's capacity the link alone takes.
  [[nodiscard]] double fullness_of(LinkIndex link) const;
  /// Adds these worlds' mean, times `weight`.
  void add_forecast(Forecast& forecast, double weight) const;

 private:
  struct Cost {
    float harm = 0;
    float rest = 0;  // Distance, and clients that have moved.
  };

  struct Site {
    float per_bit = 0;  // How much of the site's capacity it takes.
    float per_packet = 0;
    float thinnest_link_bps = INFINITY;
    bool is_filtered = false;  // Some neighbour does so.
    ByZone distance_costs;
    Amounts first_client_shares{};
    Amounts per_client{};  // How much of its CPU all the clients would take. Zero if that is unknown.
    std::array<Cost, kLanes> costs;
    LaneSet stale = 0;
  };

  struct OldCost {
    SiteIndex site = 0;
    std::uint8_t world = 0;
    Cost cost;
  };

  void price_cpu(const Situation& situation);
  void price_large_sources(const Worlds& worlds);
  [[nodiscard]] Traffic traffic_at(SiteIndex site, size_t world) const;
  /// The site's clients, each weighed by `harm` of the loss on its link.
  template <class Harm>
  [[nodiscard]] Floods weigh_losses(SiteIndex site, size_t world, const Traffic& all, Harm harm) const;
  /// What upstream filters leave of the link's traffic, with a policer at its tightest or at its widest.
  [[nodiscard]] Traffic filtered(LinkIndex link, size_t world, bool tightest) const;
  [[nodiscard]] Floods fullness_of(SiteIndex site, const Traffic& traffic) const;
  [[nodiscard]] float large_source_risk(SiteIndex site, size_t world, const Traffic& all) const;
  [[nodiscard]] Cost cost_at(SiteIndex site, size_t world) const;

  const Layout& layout_;
  Goal goal_;
  Floods weights_;
  std::vector<Relief> reliefs_;
  Catchments catchments_;
  std::vector<Site> sites_;
  Amounts first_unrouted_shares_{};
  Amounts large_source_risks_{};  // When shaping: for each client, even bit and reciprocal of capacity.

  std::vector<SiteIndex> stale_sites_;
  std::vector<OldCost> old_costs_;
  size_t work_ = 0;
};

}  // namespace seawall::steering

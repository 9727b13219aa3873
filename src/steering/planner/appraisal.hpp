// What a set of levers costs clients in one set of worlds, kept up to date as levers are tried and taken
// back. It is the mean over the worlds and their floods, at the prices in prices.hpp.
#pragma once

#include "steering/planner/catchments.hpp"

namespace seawall::steering {

class Appraisal {
 public:
  /// The situation must outlive this.
  Appraisal(const Worlds& worlds, const Situation& situation);

  /// Returns how much the cost rose. Follow it with keep() or undo().
  double pull(std::span<const Pull> pulls);
  void keep();
  void undo();

  /// What the last pull took, in offers weighed or their equivalent.
  [[nodiscard]] size_t work() const { return work_; }
  /// Whether the last pull left clients without a route, in any world, who had one at the start.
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
    float large_source_risk = 0;
    ByZone distance_costs;
    Amounts first_client_shares{};
    std::array<Cost, kLanes> costs;
    LaneSet stale = 0;
  };

  struct OldCost {
    SiteIndex site = 0;
    std::uint8_t world = 0;
    Cost cost;
  };

  void price_large_sources(const Worlds& worlds);
  [[nodiscard]] Traffic traffic_at(SiteIndex site, size_t world) const;
  /// The site's clients, each weighed by `harm` of the loss on its link.
  template <class Harm>
  [[nodiscard]] Floods weigh_losses(SiteIndex site, size_t world, const Traffic& all, Harm harm) const;
  [[nodiscard]] Cost cost_at(SiteIndex site, size_t world) const;

  const Layout& layout_;
  Goal goal_;
  Floods weights_;
  Catchments catchments_;
  std::vector<Site> sites_;
  Amounts first_unrouted_shares_{};
  Amounts per_even_bit_{};  // When shaping: one over the whole of the world's even flood.

  std::vector<SiteIndex> stale_sites_;
  std::vector<OldCost> old_costs_;
  size_t work_ = 0;
};

}  // namespace seawall::steering

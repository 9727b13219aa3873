// How full each link is, worked out on rates. A full-size link sees a thousand times more packets than the
// lab's, so there every packet has the same chance, whatever burst it came in. A token bucket at this scale
// would instead favour whichever of flood and clients happened to write first.
#pragma once

#include "lab/world/wire/conditions.hpp"

namespace seawall::lab::world {

/// An amount of traffic, or an amount each second.
struct Volume {
  double packets = 0;
  double bytes = 0;  ///< Of Ethernet frames.

  Volume operator+(const Volume& other) const { return {packets + other.packets, bytes + other.bytes}; }
  Volume operator-(const Volume& other) const { return *this + other * -1; }
  Volume operator*(double factor) const { return {packets * factor, bytes * factor}; }
  Volume& operator+=(const Volume& other) { return *this = *this + other; }
};

using Treated = std::array<Volume, kTreatmentCount>;  ///< By Treatment.

/// What has come to one link since the start.
struct LinkTotals {
  Volume offered;  ///< After Flowspec.
  Volume passed;
  double flood_offered = 0;   ///< In packets, as are the next two.
  double flood_upstream = 0;  ///< What Flowspec dropped of it.
  double flood_passed = 0;
};

/// Times are seconds from any origin.
class Congestion {
 public:
  /// The arguments must outlive this.
  Congestion(const Layout& layout, const traffic::Population& population);

  /// The attack's own times count from `zero_s`.
  void add_attack(const scenario::Attack& attack, double zero_s);
  void end_attacks() { floods_.clear(); }
  /// The share of the site's machines that its routers send to, and so of its filter's capacity.
  void set_machine_share(SiteIndex site, double share) { machine_shares_[site] = share; }

  /// The routes in force, and all that routes on that link have treated so far.
  void set_flows(LinkIndex link, SharedFlowRoutes flows, const Treated& clean, const Treated& flood);

  /// `clean` is all the clean traffic that each link has been offered so far. The result holds until the next
  /// call.
  std::vector<LinkCondition> update(double now_s, const Routes& routes, const std::vector<Volume>& clean);

  [[nodiscard]] const std::vector<LinkTotals>& totals() const { return totals_; }
  /// Offered load over capacity, in bits or in packets, whichever is higher.
  [[nodiscard]] double utilisation(SiteIndex site) const { return utilisation_[site]; }
  [[nodiscard]] double flood_pps(SiteIndex site) const;

 private:
  struct Flood {
    internet::AttackWaves waves;
    double zero_s = 0;
    std::shared_ptr<const Forge> forge;
  };

  /// How the latest packets were treated.
  struct Mix {
    Treated so_far;
    Treated recent;

    void follow(const Treated& totals);
    [[nodiscard]] Volume part(Volume rate, Treatment treatment) const;
  };

  struct LinkRates {
    Volume clean_so_far;
    Volume clean;
    Volume flood;
    double pass = 1;
    SharedFlowRoutes flows;
    Mix clean_mix;
    Mix flood_mix;
    double policer_pass = 1;

    void police();
    /// What the routes leave.
    [[nodiscard]] Volume left(Volume rate, const Mix& mix) const;
  };

  void account(double span_s, const std::vector<Volume>& clean);
  void route_flood(Flood& flood, double now_s, const Routes& routes, std::vector<LinkCondition>& links);

  const Layout& layout_;
  const traffic::Population& population_;
  std::vector<Flood> floods_;
  std::vector<LinkRates> rates_;
  std::vector<LinkTotals> totals_;
  std::vector<double> machine_shares_;
  std::vector<double> utilisation_;
  std::optional<double> updated_s_;
};

}  // namespace seawall::lab::world

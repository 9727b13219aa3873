// What no plan may do, whatever it would gain: darken too many sites or too much capacity, or leave too few
// sites announcing to a transit.
#pragma once

#include "steering/planner/situation.hpp"

namespace seawall::steering {

/// How far a set of actions is past each limit, the gravest first. Failures and pins can put the start there.
struct Breach {
  std::array<int, 2> missing_transit_sites{};  ///< In each of announce::kFamilies.
  int excess_dark_sites = 0;
  std::int64_t excess_dark_bps = 0;

  [[nodiscard]] bool any() const { return *this != Breach{}; }
  [[nodiscard]] bool is_worse_in_any(const Breach& other) const {
    return missing_transit_sites[0] > other.missing_transit_sites[0] ||
           missing_transit_sites[1] > other.missing_transit_sites[1] ||
           excess_dark_sites > other.excess_dark_sites || excess_dark_bps > other.excess_dark_bps;
  }
  auto operator<=>(const Breach&) const = default;
};

class Limits {
 public:
  /// It starts at the situation's actions.
  explicit Limits(const Situation& situation);

  /// Sets one of `actions`, and keeps count.
  void set(ExportActions& actions, LinkIndex link, ExportAction action);
  [[nodiscard]] Breach breach() const;

 private:
  void count(SiteIndex site, const ExportActions& actions, int sign);

  const Situation& situation_;
  const Layout& layout_;
  Breach balance_;  // Negative where there is room.
};

}  // namespace seawall::steering

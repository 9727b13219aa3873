// How much clean traffic each site has the CPU for. Nobody configures that, so it is learnt from the sites
// that drop clean packets as late. See journal/decisions/admission/relieving-a-site.md.
#pragma once

#include "steering/evidence/loads.hpp"

namespace seawall::steering {

class Shortages {
 public:
  /// Call once a second. Returns LoadSample::clean_capacities_bps.
  std::vector<double> record(const LoadSample& sample, const Layout& layout);

 private:
  struct Site {
    double offered_bps = 0;
    double carried_bps = 0;   // A fading mean.
    int short_ticks = 0;      // Up with each second of shortage, and down with each other.
    double capacity_bps = 0;  // Zero unless it has had a lasting shortage.
  };

  [[nodiscard]] bool is_widespread() const;

  std::vector<Site> sites_;
  double most_carried_bps_ = 0;  // By any one site, lately.
  Instant known_until_;
  Instant ignored_until_;
};

}  // namespace seawall::steering

// Keeps the record of a modelled run, second by second.
#pragma once

#include "lab/internet/links.hpp"
#include "lab/model/faults.hpp"
#include "lab/report/score.hpp"

namespace seawall::model {

class Scribe {
 public:
  /// The arguments must outlive this.
  Scribe(const scenario::Scenario& scenario, const internet::Topology& topology,
         const internet::Routing& routing);

  /// Call it before the change takes effect.
  void note_change(double now_s, internet::LinkIndex link, internet::Announcement to);
  void note_second(const Health& health, const internet::Links& links, lab::report::Second second,
                   double flood_pps, double moved_connections);

  [[nodiscard]] lab::report::Report finish() const;

 private:
  [[nodiscard]] std::optional<lab::report::Trouble> trouble() const;

  const scenario::Scenario& scenario_;
  const internet::Topology& topology_;
  const internet::Routing& routing_;
  lab::report::Report report_;
  std::vector<lab::report::Second> seconds_;
  std::vector<int> directions_;  // By link, as is the next.
  std::vector<int> reversals_;
  int flood_seconds_ = 0;
};

}  // namespace seawall::model

// A whole scenario on rates and virtual time: the lab's internet, and the product's own steering code.
#pragma once

#include "lab/model/baseline.hpp"
#include "lab/model/control.hpp"
#include "lab/report/report.hpp"

namespace seawall::model {

struct RoundTrips {
  double median_ms = 0;
  double p95_ms = 0;
};

struct Outcome {
  lab::report::Report report;
  RoundTrips round_trips;     ///< Between clients and their sites, at time zero.
  double longest_plan_s = 0;  ///< By the real clock.
};

/// Clean traffic fills links `clean_weight` times as much as the scenario says, as in a lab that scales the
/// flood and the links down that much further than the clients.
Outcome run_model(const scenario::Scenario& scenario, const internet::Topology& topology, PolicyName policy,
                  Aids aids = {}, double clean_weight = 1);

}  // namespace seawall::model

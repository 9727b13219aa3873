// The quiet time before a run, on virtual time.
#pragma once

#include <string>
#include <vector>

#include "lab/internet/policy.hpp"

namespace seawall::model {

struct Peacetime {
  std::string exported_plan;  ///< The file for `seawall steering import`, with what the planner has learnt.
  std::vector<internet::Announcement> announcements;  ///< By link: what sites announce under that plan.
};

/// Runs the product's planner for `scenario.peacetime_s`. Takes a few seconds. run_model() explains
/// `clean_weight`.
Peacetime run_peacetime(const scenario::Scenario& scenario, const internet::Topology& topology,
                        double clean_weight = 1);

}  // namespace seawall::model

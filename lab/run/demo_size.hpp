// How much of a scenario a machine can carry.
#pragma once

#include "lab/scenario/scenario.hpp"

namespace seawall::lab::run {

struct DemoSize {
  double scale = 0;
  scenario::Overrides overrides;
  std::string explanation;
};

DemoSize demo_size(const scenario::Scenario& scenario, int cores, double memory_gb);

}  // namespace seawall::lab::run

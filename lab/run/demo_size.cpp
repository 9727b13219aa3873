#include "lab/run/demo_size.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace seawall::lab::run {
namespace {

/// What the mission was measured to need, with room to spare.
struct Class {
  int cores;
  double memory_gb;
  int scale;
  int sites;
  std::int64_t rules;
  double rule_changes_per_s;
};

constexpr std::array<Class, 4> kClasses{{{12, 15, 1000, 60, 200'000, 50'000},
                                         {8, 15, 2000, 60, 200'000, 25'000},
                                         {4, 7, 3000, 20, 100'000, 5000},
                                         {0, 0, 5000, 8, 10'000, 1000}}};

}  // namespace

DemoSize demo_size(const scenario::Scenario& scenario, int cores, double memory_gb) {
  const Class& fit = *std::ranges::find_if(
      kClasses, [&](const Class& each) { return cores >= each.cores && memory_gb >= each.memory_gb; });
  const int sites = std::min(scenario.sites.count, fit.sites);
  const std::int64_t rules = std::min(scenario.rules.initial, fit.rules);
  const double changes = std::min(scenario.rules.changes_per_s, fit.rule_changes_per_s);
  return {
      static_cast<double>(fit.scale),
      {fmt::format("sites.count={}", sites), fmt::format("rules.initial={}", rules),
       fmt::format("rules.changes_per_s={}", changes)},
      fmt::format(
          "With {} cores and {:.0f} GB, this machine can carry 1:{}, {} of {} sites, and {:.0f} of {:.0f} "
          "rule changes a second.",
          cores, memory_gb, fit.scale, sites, scenario.sites.count, changes, scenario.rules.changes_per_s)};
}

}  // namespace seawall::lab::run

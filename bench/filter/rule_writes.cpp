// The cost of loading and changing rules.
#include "bench/filter/parts.hpp"
#include "filter/kernel/xdp_filter.hpp"

namespace seawall::bench {

void measure_rule_writes(Workload& workload, Figures& figures) {
  constexpr size_t kPerVersion = 12'500;
  constexpr size_t kVersions = 200;
  filter::XdpFilter filter(kFullSize);
  filter::Tables& tables = filter.tables();
  Churn churn;
  const auto load = [&] {
    tables.rules().reset();
    commit(tables, workload.rules());
    expect_count("rules", tables.rules().used().rules, kRules);
  };
  const auto change = [&] {
    for (size_t version = 0; version < kVersions; ++version) commit(tables, churn.next(kPerVersion));
  };
  const auto rates = compare({{"loading", [&] { return rate_of(kRules, load); }},
                              {"changing", [&] { return rate_of(kPerVersion * kVersions, change); }}},
                             "million rules/s");
  figures.at_most("seconds to load a million rules into the filter", 1 / rates[0], 1);
  figures.at_least("million rule changes/s into the filter, one core", rates[1], 0.25);
}

}  // namespace seawall::bench

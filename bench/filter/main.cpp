// The filter at the mission's full size, beside its peers. Arguments pick parts: programs, native, rules,
// transports.
#include <set>

#include "bench/filter/parts.hpp"

int main(int argc, char** argv) try {
  using namespace seawall::bench;
  const std::set<std::string> wanted(argv + 1, argv + argc);
  Workload workload(seawall::secret_number());
  Figures figures;
  for (const auto& [name, measure] : {std::pair("programs", &measure_programs),
                                      {"native", measure_native},
                                      {"rules", measure_rule_writes},
                                      {"transports", measure_transports}}) {
    if (wanted.empty() || wanted.contains(name)) measure(workload, figures);
  }
  figures.print();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-filter: {}\n", error.what());
  return 1;
}

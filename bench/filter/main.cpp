// The filter at the mission's full size, beside its peers. Arguments pick parts: programs, families,
// roofline, native, budgets, rules, transports.
#include "bench/filter/parts.hpp"
#include "bench/pick_parts.hpp"

int main(int argc, char** argv) try {
  using namespace seawall::bench;
  const auto parts = pick_parts<void (*)(Workload&, Figures&)>({{"programs", measure_programs},
                                                                {"families", measure_families},
                                                                {"roofline", measure_roofline},
                                                                {"native", measure_native},
                                                                {"budgets", measure_budgets},
                                                                {"rules", measure_rule_writes},
                                                                {"transports", measure_transports}},
                                                               {argv + 1, argv + argc});
  Workload workload(seawall::secret_number());
  Figures figures;
  for (const auto measure : parts) measure(workload, figures);
  figures.print();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-filter: {}\n", error.what());
  return 1;
}

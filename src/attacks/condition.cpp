#include "attacks/condition.hpp"

#include <fmt/format.h>

#include "attacks/report.hpp"

namespace seawall::attacks {
namespace {

constexpr size_t kSourcesShown = 10;

std::vector<std::string> harm_in(const Sample& sample) {
  std::vector<std::string> harm;
  const auto note = [&](double part, double whole, std::string_view what) {
    if (part > kNotableShare * whole) harm.push_back(fmt::format("{:.0f}% of {}", 100 * part / whole, what));
  };
  for (const auto& [name, got] : sample.services) {
    note(got[Served::refused], got.of_clients(), "requests to " + name + " refused");
    note(got[Served::failed], got.of_clients(), "requests to " + name + " failed");
  }
  note(sample.refused_connections, sample.refused_connections + sample.connections,
       "new connections refused");
  note(sample.late_share, 1, "requests delayed by full links");
  return harm;
}

}  // namespace

Json describe_traffic(const Sample& sample) {
  Json traffic{{"services", sample.services},
               {"offered_bits_per_s", sample.offered_bits},
               {"refused_connections_per_s", sample.refused_connections},
               {"late_share", sample.late_share}};
  std::vector<std::string> troubles;
  for (const Kind kind : kKinds) {
    const Signs& signs = sample.signs(kind);
    const auto busiest = largest_of(signs.sources, kSourcesShown);
    traffic[Json(kind).get<std::string>()] = {{"attack", sample.shows(kind)},
                                              {"vectors", signs.vectors},
                                              {"sources", Rates(busiest.begin(), busiest.end())}};
    if (sample.shows(kind)) troubles.push_back(title_of(kind, signs.vectors));
  }
  std::ranges::copy(harm_in(sample), back_inserter(troubles));
  traffic["troubles"] = troubles;
  return traffic;
}

}  // namespace seawall::attacks

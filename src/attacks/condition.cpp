#include "attacks/condition.hpp"

#include <fmt/format.h>

#include "attacks/report.hpp"

namespace seawall::attacks {
namespace {

constexpr size_t kSourcesShown = 10;
/// More than scanners send to one address.
constexpr double kLeastFutileTries = 3;

/// For a mesh that answers nobody: the furthest step that clients reach, if they are trying.
std::optional<std::string> dead_end_in(const Sample& sample) {
  const auto packets = [&](const char* vector) {
    const auto found = sample.flood.vectors.find(vector);
    return found == sample.flood.vectors.end() || sample.connections > 0 ? 0 : found->second;
  };
  const std::array<std::pair<double, std::string_view>, 4> steps{{
      {sample.rejected, "requests a second are rejected, and none is answered"},
      {sample.connections, "connections a second lead to no response"},
      {packets("syn"), "SYNs a second lead to no connection"},
      {packets("blocked"), "packets a second are blocked by rules, and nobody is served"},
  }};
  for (const auto& [rate, what] : steps) {
    if (rate >= kLeastFutileTries) return fmt::format("{:.0f} {}", rate, what);
  }
  return std::nullopt;
}

std::vector<std::string> harm_in(const Sample& sample, const History& history) {
  std::vector<std::string> harm;
  const auto note = [&](double part, double whole, std::string_view what) {
    if (part > kNotableShare * whole) harm.push_back(fmt::format("{:.0f}% of {}", 100 * part / whole, what));
  };
  for (const auto& [name, got] : sample.services) {
    note(got[Served::refused], got.of_clients(), "requests to " + name + " refused");
    note(got[Served::failed], got.of_clients(), "requests to " + name + " failed");
    // A service with few requests must not look calm between its failures.
    const auto last = got.of_clients() == 0 ? history.last_served(name) : std::nullopt;
    if (last && 2 * (*last)[Served::failed] >= last->of_clients())
      harm.push_back("the last requests to " + name + " failed");
  }
  note(sample.refused_connections, sample.refused_connections + sample.connections,
       "new connections refused");
  // Scanners fail some all the time. A certificate or an authority that is wrong fails most.
  if (sample.failed_handshakes >= 1 && sample.failed_handshakes > sample.all_services().of_clients())
    harm.push_back(fmt::format("{:.0f} TLS handshakes a second fail", sample.failed_handshakes));
  // They count as failed only once their time is up.
  for (const auto& [name, count] : sample.unanswered) {
    const auto got = sample.services.find(name);
    if (count > (got == sample.services.end() ? 0 : got->second.of_clients() / 2))
      harm.push_back(fmt::format("{:.0f} requests unanswered for over 5 s by {}", std::ceil(count), name));
  }
  note(sample.late_share, 1, "requests delayed by full links");
  // A full link is the likeliest cause, but steering knows only of those that it was told of.
  if (sample.late_share <= kNotableShare) note(sample.lost_share, 1, "clients' packets lost on their way");
  if (harm.empty() && sample.all_services()[Served::answered] == 0 && !sample.shows(Kind::flood) &&
      !sample.shows(Kind::bots)) {
    if (const auto dead_end = dead_end_in(sample)) harm.push_back(*dead_end);
  }
  return harm;
}

}  // namespace

Json describe_traffic(const Sample& sample, const History& history) {
  Json traffic{{"services", sample.services},
               {"offered_bits_per_s", sample.offered_bits},
               {"refused_connections_per_s", sample.refused_connections},
               {"late_share", sample.late_share}};
  if (!sample.requests.is_empty()) traffic["requests"] = sample.requests;
  std::vector<std::string> troubles;
  for (const Kind kind : kKinds) {
    const Signs& signs = sample.signs(kind);
    const auto busiest = largest_of(signs.sources, kSourcesShown);
    traffic[Json(kind).get<std::string>()] = {{"attack", sample.shows(kind)},
                                              {"vectors", signs.vectors},
                                              {"sources", Rates(busiest.begin(), busiest.end())}};
    if (sample.shows(kind)) troubles.push_back(title_of(kind, signs.vectors));
  }
  std::ranges::copy(harm_in(sample, history), back_inserter(troubles));
  traffic["troubles"] = troubles;
  return traffic;
}

}  // namespace seawall::attacks

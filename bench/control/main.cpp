// What it costs to keep one more site in the mesh, at 60 sites and at 300. Both are real meshes in the lab,
// with the same rule changes and the same few clients.
#include <map>

#include "base/process.hpp"
#include "bench/figures.hpp"
#include "tests/support/paths.hpp"

namespace seawall::bench {
namespace {

/// Two runs of one size differ by a few percent.
constexpr double kNoGrowth = 1.05;

/// For one site. A gateway's or controller's traffic is divided by the number of sites.
using Costs = std::map<std::string, double>;

/// Nothing, unless the run was valid and kept every promise.
std::optional<Costs> measure(int sites) {
  const TempDirectory out;
  const Finished lab =
      run({.arguments = {test::program_path("seawall-lab"), "run", test::source_path("scenarios/quiet.toml"),
                         "--out", out.path(), "--set", fmt::format("sites.count={}", sites), "duration_s=30",
                         "clients.rps=10000", "clients.connections=50000", "rules.initial=20000",
                         "rules.changes_per_s=1000"}});
  if (lab.exit_code != 0) {
    fmt::print(stderr, "{}", lab.output);
    return std::nullopt;
  }
  const nlohmann::json report = nlohmann::json::parse(read_file(out.path() / "report.json"));
  Costs costs;
  for (const nlohmann::json& used : report.at("resources")) {
    const std::string kind = used.at("kind");
    const double received = used.at("received_bytes_per_s");
    const double sent = used.at("sent_bytes_per_s");
    const double cores = used.at("cores");
    fmt::print(stderr, "{} sites: a {} receives {:.1f} KB/s, sends {:.1f} KB/s and takes {:.3f} cores\n",
               sites, kind, received / 1000, sent / 1000, cores);
    costs[kind + "_bytes"] = (received + sent) / (kind == "site" ? 1 : sites);
  }
  return costs;
}

}  // namespace
}  // namespace seawall::bench

int main() {
  const auto few = seawall::bench::measure(60);
  const auto many = seawall::bench::measure(300);
  seawall::bench::Figures figures;
  figures.at_least("control_runs_valid_and_kept", (few ? 1 : 0) + (many ? 1 : 0), 2);
  if (few && many) {
    for (const auto& [name, cost] : *many) {
      figures.at_most(fmt::format("control_{}_per_site_300_over_60", name), cost / few->at(name),
                      seawall::bench::kNoGrowth);
    }
  }
  figures.print();
}

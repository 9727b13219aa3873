// What it costs to keep one more machine in the mesh: at 60 sites, at 60 sites of 4 machines, and at 300
// sites. All are real meshes in the lab, with the same rule changes and the same few clients. Arguments pick
// parts: meshes, directory.
#include <map>

#include "base/process.hpp"
#include "bench/control/directory.hpp"
#include "bench/figures.hpp"
#include "bench/pick_parts.hpp"
#include "tests/support/paths.hpp"

namespace seawall::bench {
namespace {

/// Two runs of one size differ by a few percent.
constexpr double kNoGrowth = 1.05;

/// For one machine of a site. A gateway's or controller's traffic is divided by the number of those.
using Costs = std::map<std::string, double>;

/// Nothing, unless the run was valid and kept every promise.
std::optional<Costs> measure(int sites, int machines) {
  const TempDirectory out;
  const Finished lab =
      run({.arguments = {test::program_path("seawall-lab"), "run", test::source_path("scenarios/quiet.toml"),
                         "--out", out.path(), "--set", fmt::format("sites.count={}", sites),
                         fmt::format("sites.machines={}", machines), "duration_s=30", "clients.rps=10000",
                         "clients.connections=50000", "rules.initial=20000", "rules.changes_per_s=1000"}});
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
    fmt::print(stderr,
               "{} sites of {}: a {} receives {:.1f} KB/s, sends {:.1f} KB/s and takes {:.3f} cores\n", sites,
               machines, kind, received / 1000, sent / 1000, cores);
    costs[kind + "_bytes"] = (received + sent) / (kind == "site" ? 1 : sites * machines);
  }
  return costs;
}

void compare(const Costs& few, int sites, int machines, const std::string& label, Figures& figures) {
  const auto many = measure(sites, machines);
  figures.at_least(fmt::format("control_run_{}_valid_and_kept", label), many ? 1 : 0, 1);
  for (const auto& [name, cost] : many.value_or(Costs()))
    figures.at_most(fmt::format("control_{}_per_site_{}_over_60", name, label), cost / few.at(name),
                    kNoGrowth);
}

void measure_meshes(Figures& figures) {
  const auto few = measure(60, 1);
  figures.at_least("control_run_60_valid_and_kept", few ? 1 : 0, 1);
  if (!few) return;
  compare(*few, 60, 4, "60x4", figures);
  compare(*few, 300, 1, "300", figures);
}

/// Affordable is a quarter of one core, and of a 1 Gbit/s port.
void measure_directory(Figures& figures) {
  for (const int machines : {1, 4}) {
    const DirectoryCost cost = stream_directory(60, machines);
    figures.at_most(fmt::format("directory_gateway_cores_60x{}", machines), cost.cores, 0.25);
    figures.at_most(fmt::format("directory_gateway_mbit_s_60x{}", machines), cost.mbit_s, 250);
  }
}

}  // namespace
}  // namespace seawall::bench

int main(int argc, char** argv) try {
  using namespace seawall::bench;
  Figures figures;
  for (const auto measure : pick_parts<void (*)(Figures&)>(
           {{"meshes", measure_meshes}, {"directory", measure_directory}}, {argv + 1, argv + argc}))
    measure(figures);
  figures.print();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-control: {}\n", error.what());
  return 1;
}

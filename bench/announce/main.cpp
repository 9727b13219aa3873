// How soon a neighbour, a second BIRD, shows a change of plan or a lapsed hold. Each figure includes starting
// birdc to look.
#include <boost/asio/io_context.hpp>

#include "announce/announcer.hpp"
#include "bench/figures.hpp"
#include "tests/announce/neighbour.hpp"
#include "tests/support/loopback_mesh.hpp"
#include "tests/support/paths.hpp"

namespace seawall::announce {
namespace {

constexpr int kRounds = 20;

void run() {
  test::Neighbour neighbour;
  neighbour.start();
  const test::LoopbackMesh mesh({.sites = 1});
  const auto config = config::parse_mesh_config(read_file(mesh.description()), "mesh.toml");
  const TempDirectory runtime;
  Loop loop;
  std::optional<Announcer> announcer;
  neighbour.site.visit([&] {
    announcer.emplace(
        loop, config,
        Announcer::Options{config.sites[0].machines[0].id, runtime.path(), test::program_path("seawall")});
  });
  const auto milliseconds_until = [&](const auto& condition) {
    const Instant start = Clock::now();
    for (; !condition(); loop.poll()) {
      if (Clock::now() - start > 30s) throw Error("the neighbour saw no change");
    }
    return to_milliseconds(Clock::now() - start);
  };

  double change_ms = 0;
  double lapse_ms = 0;
  for (int round = 0; round < kRounds; ++round) {
    announcer->set({});
    announcer->hold_until(Clock::now() + 1min);
    milliseconds_until([&] { return neighbour.has_route(); });
    announcer->set({{"transit", {.prepends = 1}}});
    change_ms = std::max(change_ms, milliseconds_until([&] {
                           return neighbour.routes().find("64512 64512") != std::string::npos;
                         }));
    announcer->hold_until(Clock::now());
    lapse_ms = std::max(lapse_ms,
                        milliseconds_until([&] { return !neighbour.has_route() && announcer->withdrawn(); }));
  }
  bench::Figures figures;
  figures.at_most("bgp_change_ms_max", change_ms, 100);
  figures.at_most("bgp_lapse_to_withdrawn_ms_max", lapse_ms, 300);
  figures.print();
}

}  // namespace
}  // namespace seawall::announce

int main() {
  seawall::announce::run();
}

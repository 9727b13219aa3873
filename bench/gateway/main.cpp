// What a TLS request costs through a site, the tunnel and a gateway, beside nginx, HAProxy and wireguard-go.
// docs/benchmarks.md has the method and the figures.
#include <sys/mount.h>

#include <CLI/CLI.hpp>

#include "base/error.hpp"
#include "bench/gateway/parts.hpp"

int main(int argc, char** argv) {
  using namespace seawall;
  std::string only;
  int seconds = 2;
  bench::Options options{std::filesystem::read_symlink("/proc/self/exe").replace_filename("seawall")};
  CLI::App app("Measures the gateway. The full size of one origin is --connections 1300000 --rate 120000.");
  app.add_option("--only", only)->check(CLI::IsMember({"small", "large", "mission", "origin"}));
  app.add_option("--program", options.program, "The seawall to measure")->check(CLI::ExistingFile);
  app.add_option("--seconds", seconds, "The length of a spell; a step of the last two parts runs for three")
      ->check(CLI::Range(1, 60));
  app.add_option("--connections", options.connections)->check(CLI::Range(1000, 2'000'000));
  app.add_option("--rate", options.rate, "The mission's first step, or the origin's last")
      ->check(CLI::Range(1, 500'000));
  app.add_option("--keyed", options.keyed);
  app.add_option("--sites", options.sites)->check(CLI::Range(1, 64));
  app.add_option("--gateways", options.gateways, "At each origin")->check(CLI::Range(1, 10));
  app.add_option("--gateway-cores", options.server_cores,
                 "Gives the serving gateways or the peer this many, to themselves")
      ->check(CLI::Range(1, CPU_SETSIZE));
  CLI11_PARSE(app, argc, argv);
  options.spell = seconds * 1s;

  try {
    // wireguard-go keeps its sockets in /run, so this process gets a private one.
    check_errno(unshare(CLONE_NEWNS), "make a mount namespace");
    check_errno(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
    check_errno(mount("run", "/run", "tmpfs", 0, nullptr), "mount /run");
    bench::Figures figures;
    if (only.empty() || only == "small") bench::compare_hot_connections(figures, options, 400, 600);
    if (only.empty() || only == "large") bench::compare_hot_connections(figures, options, 4000, 16'000);
    if (only.empty() || only == "mission") bench::compare_mission(figures, options);
    if (only.empty() || only == "origin") bench::load_one_origin(figures, options);
    figures.print();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

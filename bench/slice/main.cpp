// What the rest of a large mesh costs the main threads of a gateway and a site. One of each is real, and
// puppets stand for all other nodes. The gateway's clients open and close connections at their full rate, but
// there are no requests, rules or controllers. It needs root, four cores and 6 GB.
#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "base/process.hpp"
#include "bench/slice/puppet.hpp"
#include "tests/support/loopback_mesh.hpp"
#include "tests/support/paths.hpp"

namespace seawall::bench {
namespace {

struct Options {
  Size size;
  int settle_s = 20;
  int window_s = 10;
  Path program = test::program_path("seawall");
};

/// Puppets that share a thread.
struct Stage {
  Loop loop{1};
  DelayLine line{loop};
  std::deque<Puppet> puppets;
};

/// A real node.
struct Subject {
  Process process;
  std::atomic<double> longest_silence_ms = 0;  ///< As the gateways' puppets hear it.
  std::atomic<double> backlog_mb = 0;          ///< Of what they have sent it.
};

double main_thread_s(const Process& process) {
  return std::stod(read_file(fmt::format("/proc/{0}/task/{0}/schedstat", process.pid()))) * 1e-9;
}

void watch(Subject& subject, config::NodeId id, std::deque<Puppet>& puppets, Instant now) {
  double backlog = 0;
  Instant heard;
  for (Puppet& puppet : puppets) {
    for (const auto topic : {mesh::Topic::directory, mesh::Topic::histories})
      backlog += puppet.mesh().backlog_bytes(id, topic);
    if (const mesh::Peer* peer = puppet.mesh().find_peer(id)) heard = std::max(heard, peer->last_heard);
  }
  subject.backlog_mb = backlog / 1e6;
  if (heard != Instant())
    subject.longest_silence_ms = std::max<double>(subject.longest_silence_ms, to_milliseconds(now - heard));
}

void measure(std::string_view phase, int seconds, std::map<std::string, Subject>& real, const Puppet& site) {
  std::map<std::string, double> before_s;
  for (const auto& [role, subject] : real) before_s[role] = main_thread_s(subject.process);
  const size_t opened = site.opened_flows();
  std::this_thread::sleep_for(seconds * 1s);
  fmt::print("{}: the gateway opened {} flows a second\n", phase, (site.opened_flows() - opened) / seconds);
  for (auto& [role, subject] : real) {
    fmt::print("  {:8}{:5.1f}% of a core, longest silence {:4.0f} ms, backlog {:.1f} MB\n", role,
               100 * (main_thread_s(subject.process) - before_s[role]) / seconds,
               subject.longest_silence_ms.exchange(0), subject.backlog_mb.load());
  }
  std::fflush(stdout);
}

void play(const Options& options) {
  const NetworkNamespace network = NetworkNamespace::create();
  const UniqueFd uplink = network.add_device("uplink", Framing::ethernet);
  network.configure(bring_up("uplink", "198.18.0.2/24"));
  check_errno(::setns(network.fd(), CLONE_NEWNET), "enter the namespace");

  const Size& size = options.size;
  const int width = size.gateways / 3;
  const test::LoopbackMesh files(
      {.sites = size.sites,
       .origins = 3,
       .gateways_per_origin = width,
       .cap_rps = static_cast<int>(size.rps * 0.4),
       .extra_toml = fmt::format("[filter]\nflows = {:.0f}\n[gateway]\nworkers = 1\nmax_connections = 5000\n",
                                 size.connections * 1.125)});
  const Script script(size, identity::Profile::load(files.profiles() / "gateway-0").mesh);
  Stage sites;
  for (int index = 1; index < size.sites; ++index) {
    sites.puppets.emplace_back(sites.loop, sites.line, files.profiles() / fmt::format("site-{}", index),
                               100ms, index, script);
  }
  Stage gateways;
  for (int index = 1; index < size.gateways; ++index) {
    constexpr std::array kRoundTrips{0ms, 110ms, 160ms};
    gateways.puppets.emplace_back(gateways.loop, gateways.line,
                                  files.profiles() / fmt::format("gateway-{}", index),
                                  kRoundTrips.at(index / width), index, script);
  }

  std::map<std::string, Subject> real;
  for (const std::string role : {"gateway", "site"}) {
    Command command{files.command(role + "-0", {role})};
    command.arguments[0] = options.program;
    command.output = files.profiles() / (role + ".log");
    const Subject& subject = real.try_emplace(role, Process(command)).first->second;
    fmt::print("{} {} logs to {}\n", role, subject.process.pid(), command.output->string());
  }
  std::fflush(stdout);
  const Ticker watching(gateways.loop, 20ms, [&](Instant now) {
    for (auto& [role, subject] : real) watch(subject, config::node_id(role + "-0"), gateways.puppets, now);
  });
  const std::jthread one([&] { run_in_turns(sites.loop, 1ms); });
  const std::jthread other([&] { run_in_turns(gateways.loop, 1ms); });
  measure("joining", options.settle_s, real, sites.puppets.front());
  for (int window = 0; window < 2; ++window) measure("steady", options.window_s, real, sites.puppets.front());
  sites.loop.stop();
  gateways.loop.stop();
}

}  // namespace
}  // namespace seawall::bench

int main(int argc, char** argv) {
  seawall::bench::Options options;
  CLI::App app("One real gateway and one real site among puppets");
  app.option_defaults()->always_capture_default();
  app.add_option("--sites", options.size.sites)->check(CLI::Range(2, 900));
  app.add_option("--gateways", options.size.gateways)
      ->check(CLI::IsMember({3, 6, 9, 12, 15, 18, 21, 24, 27, 30}));
  app.add_option("--rps", options.size.rps, "Of the whole mesh");
  app.add_option("--connections", options.size.connections, "Of the whole mesh");
  app.add_option("--regulars", options.size.regulars, "That each gateway lists");
  app.add_option("--settle", options.settle_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--window", options.window_s, "Seconds")->check(CLI::PositiveNumber);
  app.add_option("--program", options.program);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::err);
  seawall::bench::play(options);
}

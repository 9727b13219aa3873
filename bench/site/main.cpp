// How many clean packets a site carries, counting both directions. It needs root.
//
//   clients ── TAP, XDP ──▶ the site's own threads ══ loopback ══ six gateways that echo
//
// The site knows 4 million flows, of which 600,000 are active and 13,000 a second are replaced. Clients and
// gateways run on the same cores, at most eight, so the rate is a floor. The clients' threads pay for the
// filter.
//
// With a rate it shows what a packet costs a site of a large mesh: 30 gateways, 100 ms away. The mission's
// mean site takes in 13,500 packets a second.
//
//   bench-site [QUEUES [SHARDS [PACKETS_PER_S]]]
#include <sched.h>

#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "bench/figures.hpp"
#include "bench/site/clients.hpp"
#include "bench/site/echo_gateway.hpp"
#include "site/forwarding.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::bench {
namespace {

constexpr size_t kMostCores = 8;
/// A gateway with the default `max_connections` has about so many.
constexpr size_t kShards = 11;
constexpr std::uint64_t kWindow = 2048;
constexpr Duration kSpan = 5s;

size_t keep_to_cores() {
  cpu_set_t cores;
  check_errno(::sched_getaffinity(0, sizeof cores, &cores), "read the cores");
  for (int core = CPU_SETSIZE - 1; std::cmp_greater(CPU_COUNT(&cores), kMostCores); --core)
    CPU_CLR(core, &cores);
  check_errno(::sched_setaffinity(0, sizeof cores, &cores), "choose cores");
  return CPU_COUNT(&cores);
}

/// By the threads' name.
std::map<std::string, double> cpu_seconds() {
  std::map<std::string, double> seconds;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const std::string name = read_file(task.path() / "comm");
    seconds[name.substr(0, name.size() - 1)] += std::stod(read_file(task.path() / "schedstat")) * 1e-9;
  }
  return seconds;
}

void run_for(Loop& loop, Duration span) {
  Timer end(loop, [&](Instant) { loop.stop(); });
  end.set(Clock::now() + span);
  loop.restart();
  run_in_turns(loop, kLongTurn);
}

void run(size_t queue_count, size_t shards, double rate) {
  const Gateways all = rate > 0 ? Gateways{30, shards, 100ms, 6ms} : Gateways{6, shards, 0ms, 1ms};
  const NetworkNamespace network = NetworkNamespace::create();
  std::vector<UniqueFd> queues(queue_count);
  for (UniqueFd& queue : queues) queue = network.add_device("uplink", Framing::ethernet, Queues::many);
  network.configure({"link set uplink address 02:00:00:00:00:01"});
  network.configure(bring_up("uplink", "198.18.0.2/24"));
  network.configure({"neigh add 198.18.0.1 lladdr 02:00:00:00:00:02 dev uplink"});
  check_errno(::setns(network.fd(), CLONE_NEWNET), "enter the namespace");

  const test::LoopbackMesh mesh(
      {.sites = 1, .origins = 3, .gateways_per_origin = static_cast<int>(all.count / 3)});
  std::deque<EchoGateway> gateways;
  for (std::uint32_t index = 0; index < all.count; ++index)
    gateways.emplace_back(identity::Profile::load(mesh.directories(fmt::format("gateway-{}", index)).config),
                          index, all);
  node::Node node(config::Role::site, mesh.directories("site-0"));
  const config::Machine& site = *node.config().machines().front();
  filter::Dataplane dataplane(node.loop(), node.config(), site, flows::kMaxPacketBytes,
                              node.mesh().hash_seed());
  site::Forwarding forwarding(node, dataplane, [](const flows::Arrival&) {});
  forwarding.update(site, {{.established = true}});
  dataplane.serve_until(Instant::max());
  dataplane.attach();
  for (const Instant limit = Clock::now() + 60s; forwarding.tunnels().status()["known"] < kFlows;) {
    if (Clock::now() > limit) throw Error("the site did not get the whole directory");
    run_for(node.loop(), 500ms);
  }

  const double before_idling = cpu_seconds()["seawall-forward"];
  run_for(node.loop(), 1s);
  const double idle_seconds = cpu_seconds()["seawall-forward"] - before_idling;

  Clients clients(queues, rate > 0 ? 1 : (queue_count + 1) / 2, kWindow, rate);
  run_for(node.loop(), 2s);
  const Duration tick = rate > 0 ? 10ms : 5ms;
  Duration longest_wait{};
  Instant last_tick = Clock::now();
  const Ticker control(node.loop(), tick, [&](Instant now) {
    longest_wait = std::max(longest_wait, now - std::exchange(last_tick, now) - tick);
  });
  auto before = cpu_seconds();
  const std::uint64_t first = clients.answered;
  const Instant start = Clock::now();
  run_for(node.loop(), kSpan);
  const double packets = 2 * static_cast<double>(clients.answered - first);
  const double packets_per_s = packets / to_seconds(Clock::now() - start);
  fmt::print(stderr, "{} threads, {} shards a gateway\n", dataplane.queue_count(), shards);
  for (const auto& [name, seconds] : cpu_seconds())
    fmt::print(stderr, "  {}: {:.0f} ns a packet\n", name, (seconds - before[name]) * 1e9 / packets);
  clients.stop_sending();
  run_for(node.loop(), 1s);

  Figures figures;
  if (rate == 0) figures.at_least("site_clean_packets_per_s", packets_per_s, 1e6);
  figures.at_most("site_packets_lost", static_cast<double>(clients.sent - clients.answered), 0);
  figures.at_most("site_packets_wrong_or_out_of_order", static_cast<double>(clients.wrong), 0);
  figures.at_most("site_main_thread_longest_wait_ms", to_milliseconds(longest_wait), 100);
  figures.at_most("site_idle_threads_cpu_us_per_s", idle_seconds * 1e6, 10);
  figures.print();
}

}  // namespace
}  // namespace seawall::bench

int main(int count, char** arguments) {
  const size_t cores = seawall::bench::keep_to_cores();
  seawall::bench::run(count > 1 ? std::stoul(arguments[1]) : cores,
                      count > 2 ? std::stoul(arguments[2]) : seawall::bench::kShards,
                      count > 3 ? std::stod(arguments[3]) : 0);
}

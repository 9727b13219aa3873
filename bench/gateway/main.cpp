// The cost of a TLS request through a site, the tunnel and a gateway, beside wireguard-go and HAProxy; and
// one origin with many connections and the ledger on. docs/gateway.md has the figures.
#include <fmt/ranges.h>
#include <sched.h>
#include <sys/mount.h>

#include <CLI/CLI.hpp>
#include <sstream>
#include <thread>

#include "base/error.hpp"
#include "bench/figures.hpp"
#include "bench/gateway/testbed.hpp"

namespace seawall::bench {
namespace {

struct Measured {
  Clients::Tally tally;
  double requests_per_cpu_second = 0;
};

Measured measure(const std::string& name, const Testbed& testbed, Clients& clients, Duration length) {
  const auto before = testbed.cpu_seconds();
  const Clients::Tally tally = clients.measure(length);
  auto spent = testbed.cpu_seconds();
  for (auto& [kind, seconds] : spent) seconds -= before.at(kind);
  if (tally.wrong > 0 || tally.right == 0) {
    // Every node has timers, so one that spent nothing was not running.
    throw Error(
        "{}: {} right answers, {} refusals and {} wrong in {:.1f} s, with {} connections open; seconds of "
        "CPU: {}",
        name, tally.right, tally.refused, tally.wrong, tally.seconds, tally.connections, spent);
  }
  double total = 0;
  std::string parts;
  for (const auto& [kind, seconds] : spent) {
    total += seconds;
    parts += fmt::format(" {} {:.1f}", kind, seconds / tally.right * 1e6);
  }
  fmt::print(stderr,
             "{}: {:.0f} requests/s, {:.0f} refused/s, wait p50 {:.2f} p99 {:.2f} ms; µs of CPU each:{}\n",
             name, tally.right / tally.seconds, tally.refused / tally.seconds, tally.wait_p50_ms,
             tally.wait_p99_ms, parts);
  return {tally, tally.right / total};
}

struct Contender {
  Contender(std::string title, const Demand& demand, const std::function<void(Testbed&)>& start)
      : name(std::move(title)) {
    start(testbed);
    clients.emplace(testbed.clients(), demand, testbed.authority());
  }

  void take_turn(Duration spell) {
    clients->start_asking();
    std::this_thread::sleep_for(300ms);
    rates.push_back(measure(name, testbed, *clients, spell).requests_per_cpu_second);
    clients->pause();
  }

  double median_rate() {
    std::ranges::sort(rates);
    fmt::print(stderr, "{}: {:.0f} requests a core ({:.0f} to {:.0f})\n", name, rates[rates.size() / 2],
               rates.front(), rates.back());
    return rates[rates.size() / 2];
  }

  std::string name;
  Testbed testbed{1, 1};
  std::optional<Clients> clients;
  std::vector<double> rates;
};

/// The three take turns, so that whatever else the machine is doing falls on all alike.
void compare(Figures& figures, size_t request_bytes, size_t answer_bytes, Duration spell) {
  const Demand demand{
      .processes = 2, .connections = 256, .request_bytes = request_bytes, .answer_bytes = answer_bytes};
  Contender ours("Seawall", demand, [](Testbed& testbed) { testbed.start_seawall({}); });
  Contender peer("wireguard-go and HAProxy", demand, &Testbed::start_wireguard_and_haproxy);
  Contender limit("HAProxy alone", demand, &Testbed::start_haproxy_alone);
  for (int round = 0; round < 5; ++round) {
    for (Contender* contender : {&ours, &peer, &limit}) contender->take_turn(spell);
  }
  limit.median_rate();
  figures.at_least(fmt::format("TLS requests a core, {} B up and {} B down, times wireguard-go and HAProxy",
                               request_bytes, answer_bytes),
                   ours.median_rate() / peer.median_rate(), 2);
}

/// The kernel's objects behind one idle socket that epoll watches.
double kernel_bytes_per_socket() {
  const std::set<std::string> caches = {"TCP", "sock_inode_cache", "dentry", "filp"};
  constexpr double kEpollAndPortBytes = 320;  // these share general caches
  double bytes = kEpollAndPortBytes;
  std::istringstream lines(read_file("/proc/slabinfo"));
  for (std::string line; std::getline(lines, line);) {
    std::string name;
    double active = 0;
    double total = 0;
    double size = 0;
    if (std::istringstream(line) >> name >> active >> total >> size && caches.contains(name)) bytes += size;
  }
  return bytes;
}

/// Raises the rate in steps, and returns the last step that was carried: it was kept up with, and nearly all
/// was answered within a second.
Clients::Tally climb(const Testbed& testbed, Clients& clients, double top_rate, Duration length) {
  constexpr int kSteps = 6;
  Clients::Tally carried{.seconds = 1};
  for (int step = 2; step <= kSteps; ++step) {
    const double rate = top_rate * step / kSteps;
    clients.set_rate(rate);
    clients.start_asking();
    std::this_thread::sleep_for(length / 3);
    const auto tally = measure(fmt::format("{:.0f} offered", rate), testbed, clients, length).tally;
    if (tally.refused > 0 || tally.right < 0.97 * rate * tally.seconds || tally.wait_p99_ms > 1000) break;
    carried = tally;
  }
  return carried;
}

void load_one_origin(Figures& figures, Demand demand, Testbed::MeshSize size, Duration length) {
  constexpr size_t kConnectionsPerProcess = 18'000;
  constexpr size_t kConnectionsPerWorker = 13'500;
  demand.processes = std::max<int>(2 * demand.sites, demand.connections / kConnectionsPerProcess + 1);
  Testbed testbed(demand.sites, demand.sites);
  size.workers = std::max<int>(2, demand.connections / size.gateways / kConnectionsPerWorker + 1);
  testbed.start_seawall(size);
  {
    const Clients first(testbed.clients(), {.connections = 1}, testbed.authority());
  }
  std::this_thread::sleep_for(4s);  // for the other origins to find that they have no application
  const double memory_before = testbed.gateway_memory_bytes();
  const Instant began = Clock::now();
  Clients clients(testbed.clients(), demand, testbed.authority());
  fmt::print(stderr, "{} connections took {:.1f} s to open\n", clients.open(),
             to_seconds(Clock::now() - began));
  const double user_bytes = (testbed.gateway_memory_bytes() - memory_before) / clients.open();
  fmt::print(stderr, "an idle connection: {:.0f} B in the gateway, {:.0f} B in the kernel\n", user_bytes,
             kernel_bytes_per_socket());
  const Clients::Tally tally = climb(testbed, clients, demand.rate, length);
  figures.at_least("one origin: connections", tally.connections, 1'300'000);
  figures.at_least("one origin: keyed requests/s", std::round(tally.right / tally.seconds / 1000) * 1000,
                   120'000);
  if (tally.right > 0) figures.at_most("one origin: p99 wait in ms, ledger included", tally.wait_p99_ms, 10);
  figures.at_most("one origin: KB an idle connection, kernel included",
                  (user_bytes + kernel_bytes_per_socket()) / 1000, 20);
}

cpu_set_t own_cores() {
  cpu_set_t cores;
  check_errno(sched_getaffinity(0, sizeof cores, &cores), "list this process's cores");
  return cores;
}

/// Returns cores that this process, and all that it starts from now on, stay off.
cpu_set_t set_cores_aside(int count) {
  cpu_set_t kept = own_cores();
  if (count >= CPU_COUNT(&kept)) throw Error("--gateway-cores leaves no core for the clients");
  cpu_set_t aside{};
  for (int core = 0; CPU_COUNT(&aside) < count; ++core) {
    if (CPU_ISSET(core, &kept)) CPU_SET(core, &aside);
    CPU_CLR(core, &kept);
  }
  check_errno(sched_setaffinity(0, sizeof kept, &kept), "give up cores");
  return aside;
}

/// The mission's origin needs 32 cores and 80 GB here, with its clients, sites and voters. A smaller machine
/// gets that part of it.
std::pair<Demand, Testbed::MeshSize> size_for_this_machine() {
  const double memory_bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  const cpu_set_t cores = own_cores();
  const double part = std::min({1.0, CPU_COUNT(&cores) / 32.0, memory_bytes / 80e9});
  const auto count = [&](int whole) { return static_cast<int>(std::ceil(part * whole)); };
  return {{.sites = count(6),
           .connections = static_cast<size_t>(part * 1'300'000),
           .rate = part * 120'000,
           .keyed = true},
          {.origins = 3, .gateways = count(6)}};
}

}  // namespace
}  // namespace seawall::bench

int main(int argc, char** argv) {
  using namespace seawall;
  std::string only;
  int seconds = 2;
  int gateway_cores = 0;
  auto [demand, size] = bench::size_for_this_machine();
  CLI::App app("Measures the gateway. The full size of one origin is --connections 1300000 --rate 120000.");
  app.add_option("--only", only)->check(CLI::IsMember({"small", "large", "origin"}));
  app.add_option("--seconds", seconds, "The length of a spell; each step of the origin runs for three")
      ->check(CLI::Range(1, 60));
  app.add_option("--connections", demand.connections)->check(CLI::Range(1000, 2'000'000));
  app.add_option("--rate", demand.rate)->check(CLI::Range(1, 500'000));
  app.add_option("--keyed", demand.keyed);
  app.add_option("--sites", demand.sites)->check(CLI::Range(1, 16));
  app.add_option("--gateways", size.gateways, "At each origin")->check(CLI::Range(1, 10));
  app.add_option("--gateway-cores", gateway_cores, "Gives the one origin's gateways this many, to themselves")
      ->check(CLI::Range(1, CPU_SETSIZE));
  CLI11_PARSE(app, argc, argv);

  try {
    // wireguard-go keeps its sockets in /run, so this process gets a private one.
    check_errno(unshare(CLONE_NEWNS), "make a mount namespace");
    check_errno(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), "make mounts private");
    check_errno(mount("run", "/run", "tmpfs", 0, nullptr), "mount /run");
    bench::Figures figures;
    if (only.empty() || only == "small") bench::compare(figures, 400, 600, seconds * 1s);
    if (only.empty() || only == "large") bench::compare(figures, 4000, 16'000, seconds * 1s);
    if (only.empty() || only == "origin") {
      if (gateway_cores > 0) size.cores = bench::set_cores_aside(gateway_cores);
      bench::load_one_origin(figures, demand, size, 3 * seconds * 1s);
    }
    figures.print();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}

#include <set>
#include <sstream>

#include "bench/gateway/parts.hpp"

namespace seawall::bench {
namespace {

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

/// The mission's origin needs 32 cores and 80 GB here, with its clients, sites and voters. A smaller machine
/// gets that part of it.
double part_for_this_machine() {
  const double memory_bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min({1.0, own_core_count() / 32.0, memory_bytes / 80e9});
}

}  // namespace

void load_one_origin(Figures& figures, const Options& options) {
  const double part = part_for_this_machine();
  const int nodes = static_cast<int>(std::ceil(part * 6));
  Demand demand{.sites = Options::or_else(options.sites, nodes),
                .connections = Options::or_else(options.connections, static_cast<size_t>(part * 1'300'000)),
                .rate = Options::or_else(options.rate, part * 120'000),
                .keyed = options.keyed};
  demand.processes = std::max(2 * demand.sites, processes_to_hold(demand.connections));
  const CoresAside aside(options.server_cores);
  Testbed testbed({demand.sites, demand.sites, demand.connections, aside.cores()});
  testbed.start_seawall(options.program,
                        {.origins = 3, .gateways = Options::or_else(options.gateways, nodes)});

  const double memory_before = testbed.gateway_memory_bytes();
  Clients clients(testbed.clients(), demand, testbed.authority());
  const double user_bytes = (testbed.gateway_memory_bytes() - memory_before) / clients.open();
  fmt::print(stderr, "an idle connection: {:.0f} B in the gateway, {:.0f} B in the kernel\n", user_bytes,
             kernel_bytes_per_socket());
  std::vector<double> rates;
  for (int sixths = 2; sixths <= 6; ++sixths) rates.push_back(demand.rate * sixths / 6);
  const Tally tally = find_limit("one origin", testbed, clients, rates, options.spell).tally;
  figures.at_least("one origin: connections", tally.connections, 1'300'000);
  figures.at_least("one origin: keyed requests/s", std::round(tally.rate() / 1000) * 1000, 120'000);
  figures.at_most("one origin: p99 wait in ms, ledger included", tally.wait_p99_ms, 10);
  figures.at_most("one origin: KB an idle connection, kernel included",
                  (user_bytes + kernel_bytes_per_socket()) / 1000, 20);
}

}  // namespace seawall::bench

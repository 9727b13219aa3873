// The mission's busiest origin has 120,000 keyed requests a second over 1.3 million connections, on 18 cores.
#include "bench/gateway/contest.hpp"

namespace seawall::bench {
namespace {

constexpr int kCores = 18;
constexpr double kConnections = 1'300'000;
constexpr double kRate = 120'000;
constexpr Duration kWindow = 10s;

/// With its clients, sites and voters it needs 32 cores and 80 GB. A smaller machine gets that part of it.
int cores_for_this_machine() {
  const double memory_bytes = static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::max(1,
                  static_cast<int>(kCores * std::min({1.0, own_core_count() / 32.0, memory_bytes / 80e9})));
}

struct Held {
  Held(const Shape& shape, const Contender& contender, Duration length) {
    Trial trial(shape, contender);
    trial.offer(shape.demand.rate);
    const auto windows = length / kWindow;
    for (int i = 0; i < windows; ++i) {
      const Measured window = trial.go_on_for(kWindow);
      lowest_rate = std::min(lowest_rate, window.tally.rate());
      fewest_connections = std::min(fewest_connections, window.tally.connections);
      cpu_us += origin_cpu_us(window) / windows;
    }
  }

  double lowest_rate = INFINITY;
  size_t fewest_connections = SIZE_MAX;
  double cpu_us = 0;
};

}  // namespace

void compare_one_origin(Figures& figures, const Options& options) {
  const Shape shape(options, Options::or_else(options.server_cores, cores_for_this_machine()),
                    kConnections / kCores, kRate / kCores);
  const Held nginx(shape, Contender::alone(Peer::nginx), std::min<Duration>(options.hold, 3 * kWindow));
  const Held ours(shape, Contender::seawall(options), options.hold);
  const std::string title = fmt::format("one origin on {} cores for {} s: ", shape.cores, options.hold / 1s);
  // At any moment some connections are being replaced, and some requests cross a window's edge.
  const double part = 0.99 * shape.cores / kCores;
  figures.at_least(title + "connections", ours.fewest_connections, part * kConnections);
  figures.at_least(
      title + fmt::format("keyed requests/s in the worst 10 s (nginx: {:.0f})", nginx.lowest_rate),
      ours.lowest_rate, part * kRate);
  figures.at_most(title + "CPU a request, times nginx alone", ours.cpu_us / nginx.cpu_us, 1.25);
}

}  // namespace seawall::bench

// One fixed load. The contenders take short turns on the same cores, so the machine's drift meets them alike.
#include <algorithm>
#include <list>

#include "bench/gateway/contest.hpp"

namespace seawall::bench {
namespace {

constexpr double kConnectionsPerCore = 10'000;
constexpr double kRatePerCore = 4000;
constexpr int kSites = 4;

struct Runner {
  Runner(const Shape& shape, const Contender& contender, std::shared_ptr<const CoresAside> cores)
      : name(contender.name), trial(shape, contender, std::move(cores)) {
    for (const auto& [kind, pid] : trial.testbed().pids()) fmt::print(stderr, "{}: {} {}\n", name, kind, pid);
  }

  std::string name;
  Trial trial;
  std::vector<double> origin_us, site_us, times_nginx, wait_p50_ms;
};

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

}  // namespace

void compare_steady(Figures& figures, const Options& options) {
  Shape shape(options, Options::or_else(options.server_cores, std::min(2, own_core_count() / 2)),
              kConnectionsPerCore, kRatePerCore);
  shape.demand.sites = Options::or_else(options.sites, kSites);
  const auto cores = std::make_shared<CoresAside>(shape.cores);

  std::list<Runner> runners;
  const Runner& nginx = runners.emplace_back(shape, Contender::alone(Peer::nginx), cores);
  for (const Path& program : options.other_programs) {
    Options other = options;
    other.program = program;
    runners.emplace_back(shape, Contender{program, Contender::seawall(other).start}, cores);
  }
  const Runner& ours = runners.emplace_back(shape, Contender::seawall(options), cores);

  for (int round = 0; round < options.rounds; ++round) {
    for (Runner& runner : runners) {
      Measured measured = runner.trial.offer(shape.demand.rate);
      runner.trial.rest();
      runner.origin_us.push_back(origin_cpu_us(measured));
      runner.site_us.push_back(measured.cpu_us["site"]);
      runner.times_nginx.push_back(runner.origin_us.back() / nginx.origin_us.back());
      runner.wait_p50_ms.push_back(measured.tally.wait_p50_ms);
    }
  }
  for (const Runner& runner : runners) {
    fmt::print(stderr,
               "{}: µs at origins {:.0f}; at sites {:.0f}; times nginx {:.2f}; median wait {:.1f} ms\n",
               runner.name, fmt::join(runner.origin_us, " "), fmt::join(runner.site_us, " "),
               fmt::join(runner.times_nginx, " "), median(runner.wait_p50_ms));
  }
  figures.at_most("steady load: CPU a request, times nginx alone", median(ours.times_nginx), 1);
}

}  // namespace seawall::bench

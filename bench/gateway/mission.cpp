// Each contender in turn gets the same cores and the same clients, and is measured at the most that it
// carries. Its cost is all that runs at origins, Seawall's voters included. What runs at sites is printed
// beside that.
#include <cmath>

#include "bench/gateway/parts.hpp"

namespace seawall::bench {
namespace {

constexpr size_t kConnections = 150'000;
constexpr int kSites = 60;
constexpr int kRequestsPerConnection = 23;
constexpr Duration kClaim = 110ms;

struct Result {
  Tally tally;
  double origin_us = 0;
};

class Contest {
 public:
  explicit Contest(const Options& options)
      : options_(options),
        aside_(cores_),
        demand_{.sites = Options::or_else(options.sites, kSites),
                .connections = Options::or_else(options.connections, kConnections),
                .rate = Options::or_else(options.rate, 1000.0 * cores_),
                .keyed = options.keyed,
                .requests_per_connection = kRequestsPerConnection} {
    demand_.processes = std::max(3 * cores_, processes_to_hold(demand_.connections));
    // No core carries 64 times the first step.
    for (int step = 0; step <= 18; ++step) rates_.push_back(demand_.rate * std::exp2(step / 3.0));
  }

  Result enter(const std::string& name, const std::function<void(Testbed&)>& start) const {
    Testbed testbed({demand_.sites, cores_, demand_.connections, aside_.cores()});
    start(testbed);
    Clients clients(testbed.clients(), demand_, testbed.authority());
    const Step step = find_limit(name, testbed, clients, rates_, options_.spell);
    Result result{step.tally};
    for (const auto& [kind, us] : step.cpu_us) result.origin_us += Testbed::is_at_origin(kind) ? us : 0;
    fmt::print(stderr, "{} on {} cores: {:.0f} requests/s over {} connections, at {:.0f} µs each\n", name,
               cores_, step.tally.rate(), step.tally.connections, result.origin_us);
    return result;
  }

  [[nodiscard]] int cores() const { return cores_; }

 private:
  const Options& options_;
  /// Clients, sites and the application need several times the CPU of the quickest server.
  int cores_ = Options::or_else(options_.server_cores, std::max(1, own_core_count() / 8));
  CoresAside aside_;
  Demand demand_;
  std::vector<double> rates_;
};

}  // namespace

void compare_mission(Figures& figures, const Options& options) {
  const Contest contest(options);
  const Result nginx = contest.enter("nginx alone", [](Testbed& it) { it.start_alone(Peer::nginx); });
  const Result haproxy = contest.enter("HAProxy alone", [](Testbed& it) { it.start_alone(Peer::haproxy); });
  const bool nginx_wins = nginx.origin_us <= haproxy.origin_us;
  const std::string tunnelled_name = nginx_wins ? "nginx behind wireguard-go" : "HAProxy behind wireguard-go";
  const Result tunnelled = contest.enter(tunnelled_name, [&](Testbed& it) {
    it.start_behind_wireguard(nginx_wins ? Peer::nginx : Peer::haproxy);
  });
  const Result ours = contest.enter("Seawall", [&](Testbed& it) {
    it.start_seawall(options.program,
                     {.origins = 3, .gateways = Options::or_else(options.gateways, 1), .claim = kClaim});
  });

  figures.at_least("mission shape: connections", ours.tally.connections, 140'000);
  figures.at_least("mission shape: keyed requests/s a gateway core", ours.tally.rate() / contest.cores(),
                   120'000 / 18.0);
  figures.at_most("mission shape: CPU a request, times nginx alone", ours.origin_us / nginx.origin_us, 1.25);
  figures.at_most("mission shape: CPU a request, times HAProxy alone", ours.origin_us / haproxy.origin_us,
                  1.25);
  figures.at_most("mission shape: CPU a request, times " + tunnelled_name,
                  ours.origin_us / tunnelled.origin_us, 0.5);
}

}  // namespace seawall::bench

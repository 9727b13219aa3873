#include <thread>

#include "base/error.hpp"
#include "bench/gateway/parts.hpp"

namespace seawall::bench {
namespace {

struct Runner {
  Runner(std::string title, const Demand& demand, const std::function<void(Testbed&)>& start)
      : name(std::move(title)) {
    start(testbed);
    clients.emplace(testbed.clients(), demand, testbed.authority());
  }

  void take_turn(Duration spell) {
    clients->start_asking();
    std::this_thread::sleep_for(300ms);
    const auto [tally, cpu_us] = measure(name, testbed, *clients, spell);
    clients->pause();
    if (tally.right == 0 || tally.broken > 0) throw Error("{} did not keep its connections answered", name);
    double total_us = 0;
    for (const auto& [kind, us] : cpu_us) total_us += us;
    rates.push_back(1e6 / total_us);
  }

  double median_rate() {
    std::ranges::sort(rates);
    fmt::print(stderr, "{}: {:.0f} requests a core ({:.0f} to {:.0f})\n", name, rates[rates.size() / 2],
               rates.front(), rates.back());
    return rates[rates.size() / 2];
  }

  std::string name;
  Testbed testbed{{}};
  std::optional<Clients> clients;
  std::vector<double> rates;
};

}  // namespace

// The three take turns, so that whatever else the machine is doing falls on all alike.
void compare_hot_connections(Figures& figures, const Options& options, size_t request_bytes,
                             size_t answer_bytes) {
  const Demand demand{
      .processes = 2, .connections = 256, .request_bytes = request_bytes, .answer_bytes = answer_bytes};
  Runner ours("Seawall", demand, [&](Testbed& it) { it.start_seawall(options.program, {}); });
  Runner peer("wireguard-go and HAProxy", demand,
              [](Testbed& it) { it.start_behind_wireguard(Peer::haproxy); });
  Runner limit("HAProxy alone", demand, [](Testbed& it) { it.start_alone(Peer::haproxy); });
  for (int round = 0; round < 5; ++round) {
    for (Runner* runner : {&ours, &peer, &limit}) runner->take_turn(options.spell);
  }
  limit.median_rate();
  figures.at_least(fmt::format("TLS requests a core, {} B up and {} B down, times wireguard-go and HAProxy",
                               request_bytes, answer_bytes),
                   ours.median_rate() / peer.median_rate(), 2);
}

}  // namespace seawall::bench

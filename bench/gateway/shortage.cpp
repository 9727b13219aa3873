// Overload, with one role short of CPU. That role shares a core with a busy loop, and so has a small part of
// it, while everything else has the other cores.
#include <sys/resource.h>

#include <thread>

#include "base/error.hpp"
#include "bench/gateway/contest.hpp"

namespace seawall::bench {
namespace {

constexpr int kNicest = 19;

struct Role {
  const char* name;
  const char* kind;  ///< As the testbed knows it.
  int niceness;  ///< Beyond the loop's. It leaves enough for a few thousand requests a second. At 0 there is
                 ///< no loop.
};
constexpr std::array kRoles = {Role{"site", "site", 13}, Role{"shard", "worker", 3},
                               Role{"supervisor", "gateway", 21}, Role{"voter", "voter", 23}};

class Shortage {
 public:
  Shortage(const Options& options, const Role& role)
      : name_(role.name),
        demand_{.connections = Options::or_else(options.connections, 6000),
                .rate = Options::or_else(options.rate, 600),
                .keyed = options.keyed,
                .requests_per_connection = 23},
        testbed_({.connections = 3 * demand_.connections}) {
    demand_.processes = processes_to_hold(demand_.connections) + 1;
    Contender::seawall(options).start(testbed_);
    clients_.emplace(testbed_.clients(), demand_, testbed_.authority());
    const cpu_set_t core = *aside_.cores();
    if (role.niceness > 0)
      rival_.start(testbed_.clients(), [&] {
        sched_setaffinity(0, sizeof core, &core);
        setpriority(PRIO_PROCESS, 0, std::min(kNicest - role.niceness, 0));
        while (true) std::ignore = Clock::now();
      });
    for (const auto& [kind, pid] : testbed_.pids()) {
      if (kind != role.kind) continue;
      for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid))) {
        const pid_t thread = std::stoi(task.path().filename());
        sched_setaffinity(thread, sizeof core, &core);
        setpriority(PRIO_PROCESS, thread, std::min(role.niceness, kNicest));
      }
    }
    clients_->start_asking();
  }

  /// Raises the load until it is no longer kept up with. Returns the most that was answered, without a
  /// refusal.
  double find_peak() {
    offer(demand_.rate, 1s);
    double peak = 0;
    for (double rate = demand_.rate;; rate *= 1.12) {
      const Tally tally = offer(rate, 2s);
      if (tally.refused + tally.broken > 0) break;
      peak = std::max(peak, tally.rate());
      if (tally.rate() < 0.8 * static_cast<double>(tally.offered) / tally.seconds) break;
    }
    if (peak == 0) throw Error("a {} that is short of CPU refused some of the first step", name_);
    offer(peak / 2, 8s);
    return peak;
  }

  Tally offer(double rate, Duration length) {
    clients_->set_rate(rate);
    return measure(fmt::format("{} short of CPU, {:.0f} offered", name_, rate), testbed_, *clients_, length)
        .tally;
  }

  /// Twice as many clients again, none of which is connected yet.
  std::unique_ptr<Clients> add_newcomers(double rate) {
    Demand demand = demand_;
    demand.rate = rate;
    demand.connections *= 2;
    demand.earlier_clients = demand_.connections;
    auto newcomers = std::make_unique<Clients>(testbed_.clients(), demand, testbed_.authority());
    newcomers->start_asking();
    return newcomers;
  }

 private:
  std::string name_;
  Demand demand_;
  CoresAside aside_{1};
  Testbed testbed_;
  std::optional<Clients> clients_;
  Children rival_;
};

void double_the_load(Figures& figures, const Options& options, const Role& role) {
  Shortage shortage(options, role);
  const double peak = shortage.find_peak();
  const auto share_answered = [&](double load, int spells) {
    double sum = 0;
    for (int spell = 0; spell < spells; ++spell) sum += shortage.offer(load * peak, options.spell).rate();
    return sum / spells / peak;
  };
  const std::string name = fmt::format("{} short of CPU: ", role.name);
  share_answered(2, 2);  // queues hide an overload at first
  figures.at_least(name + "share of the peak answered at twice the load", share_answered(2, 8), 0.9);
  constexpr double kUsualLoad = 0.8;
  share_answered(kUsualLoad, 10s / options.spell);
  figures.at_least(name + "share answered of 80% of the peak, 10 s later",
                   share_answered(kUsualLoad, 2) / kUsualLoad, 0.97);
}

// A shard has a whole core, and gains the clients of a lost origin. They knock several times as fast as it
// can sign.
void weather_a_storm(Figures& figures, const Options& options) {
  Shortage shortage(options, {"shard", "worker", 0});
  constexpr double kRate = 2000;
  const Tally before = shortage.offer(kRate, 4s);
  const auto newcomers = shortage.add_newcomers(2 * kRate);
  double longest_ms = 0;
  double failed = 0;
  for (int spell = 0; spell < 6; ++spell) {
    const std::jthread meanwhile([&] {
      const Tally tally = newcomers->measure(options.spell);
      fmt::print(stderr, "newcomers: {:.0f} answered/s, {} refused at the SYN, {} reset, {} connected\n",
                 tally.rate(), tally.shut_out - tally.reset, tally.reset, tally.connections);
    });
    const Tally tally = shortage.offer(kRate, options.spell);
    longest_ms = std::max(longest_ms, tally.wait_p99_ms);
    failed += static_cast<double>(tally.refused - tally.shut_out + tally.broken);
  }
  figures.at_most("reconnect storm: requests of open connections that failed", failed, 0);
  figures.at_most("reconnect storm: ms added to their p99, at worst", longest_ms - before.wait_p99_ms, 100);
}

}  // namespace

void run_short_of_cpu(Figures& figures, const Options& options,
                      const std::function<bool(const char* part)>& wants) {
  for (const Role& role : kRoles) {
    if (wants(fmt::format("slow-{}", role.name).c_str())) double_the_load(figures, options, role);
  }
  if (wants("storm")) weather_a_storm(figures, options);
}

}  // namespace seawall::bench

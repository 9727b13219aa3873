#include "lab/traffic/workers.hpp"

#include <thread>

#include "lab/history/described.hpp"
#include "lab/traffic/worker.hpp"

namespace seawall::lab::traffic {
namespace {

/// After the last client connected. Stragglers then count against the product, in the score.
constexpr Duration kPatience = 30s;
/// TLS handshakes are a worker's main cost, and the opening round makes one with every request.
constexpr double kHandshakesPerWorker = 100;
constexpr double kMostBotWorkers = 8;

size_t client_workers(const scenario::Scenario& scenario, double scale, int witnesses) {
  const double for_descriptors =
      static_cast<double>(peak_connections(scenario, scale)) / kConnectionsPerWorker / witnesses;
  const double for_speed = std::min(round_rps(scenario, scale) / kHandshakesPerWorker / witnesses,
                                    std::thread::hardware_concurrency() / 2.0);
  return std::ceil(std::max({1.0, for_descriptors, for_speed}));
}

size_t merchant_workers(const scenario::Scenario& scenario, double scale) {
  double rps = 0;
  for (const scenario::Merchants& group : scenario.merchants) rps += group.count * group.rps / scale;
  return std::ceil(rps / 2000);
}

size_t bot_workers(const scenario::Scenario& scenario, double scale, int witnesses) {
  double connections = 0;
  for (const scenario::Attack& attack : scenario.attacks) {
    connections += attack.connections_per_s / scale *
                   std::max(0.0, std::min(attack.end_s, scenario.duration_s) - attack.start_s);
  }
  return std::ceil(std::min(connections / kConnectionsPerWorker / witnesses, kMostBotWorkers));
}

}  // namespace

Workers::Workers(const scenario::Scenario& scenario, double scale, const Population& population,
                 const Stage& stage)
    : board_(directory_.path() / "board"), log_(stage.out / "logs/workers.log") {
  WorkerPlan plan{.scenario = to_toml(scenario),
                  .scale = scale,
                  .out = stage.out,
                  .board = directory_.path() / "board",
                  .destination = destination_of(stage, scenario.clients.tls),
                  .hidden = stage.hidden,
                  .clients = population.clients(),
                  .merchants = {population.merchants().begin(), population.merchants().end()},
                  .witness = stage.witness,
                  .witnesses = stage.witnesses,
                  .client_workers = client_workers(scenario, scale, stage.witnesses),
                  .merchant_workers = merchant_workers(scenario, scale),
                  .bot_workers = bot_workers(scenario, scale, stage.witnesses)};
  for (size_t attack = 0; attack < scenario.attacks.size(); ++attack)
    plan.bots.push_back(population.bots(attack));

  const size_t slots = initial_connections(scenario, scale);
  openings_ = std::ranges::count_if(std::span(plan.clients).first(slots),
                                    [&](const SourceHost& host) { return plan.is_local(host); });
  board_->openings_left = last_left_ = openings_;
  patience_until_ = Clock::now() + kPatience;

  for (; plan.worker < plan.client_workers + plan.merchant_workers + plan.bot_workers; ++plan.worker) {
    const Path file = directory_.path() / fmt::format("plan-{}.json", plan.worker);
    write_file(file, history::encode(plan).dump());
    Command command{.arguments = stage.worker_command, .output = log_};
    command.arguments.push_back(file);
    processes_.emplace_back(command);
  }
}

bool Workers::are_connected() {
  for (Process& process : processes_) {
    if (process.poll()) throw Error("a client worker ended early: {}", read_file(log_));
  }
  const std::uint64_t left = board_->openings_left;
  if (std::exchange(last_left_, left) != left) patience_until_ = Clock::now() + kPatience;
  if (Clock::now() < patience_until_) return left == 0;
  if (2 * left > openings_)
    throw Error("{} of {} clients got no answer to their first request", left, openings_);
  return true;
}

bool Workers::have_ended() {
  return std::ranges::all_of(processes_, [](Process& process) { return process.poll().has_value(); });
}

}  // namespace seawall::lab::traffic

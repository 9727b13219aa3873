#include "lab/traffic/workers.hpp"

#include "lab/history/described.hpp"
#include "lab/traffic/worker.hpp"

namespace seawall::lab::traffic {
namespace {

/// After the last client connected. Stragglers then count against the product, in the score.
constexpr Duration kPatience = 30s;
/// With their retries and replacements, all of these stay under the usual limit of 20,000 descriptors.
constexpr size_t kPartsPerWorker = 3;
constexpr size_t kPooledPerWorker = 12'000;
constexpr size_t kBotsPerWorker = 6000;
constexpr double kMerchantRpsPerWorker = 4000;
constexpr double kMostBotWorkers = 8;

using Plans = std::vector<WorkerPlan>;

void plan_clients(const Population& population, const Stage& stage, Plans& plans) {
  const size_t count = population.parts();
  plans.resize((count / stage.witnesses + kPartsPerWorker - 1) / kPartsPerWorker);
  for (size_t index = stage.witness; index < count; index += stage.witnesses)
    plans[index / stage.witnesses % plans.size()].parts.push_back({index, population.hosts_of(index)});
}

/// A large merchant is split over several workers, and small ones share one.
void plan_merchants(const scenario::Scenario& scenario, double scale, const Population& population,
                    const Stage& stage, Plans& plans) {
  auto host = population.merchants().begin();
  size_t number = 0;
  for (size_t group = 0; group < scenario.merchants.size(); ++group) {
    const scenario::Merchants& merchants = scenario.merchants[group];
    const double rps = merchants.rps / scale;
    const double workers_each =
        std::max(rps / kMerchantRpsPerWorker, rps / merchants.rps_per_connection / kPooledPerWorker);
    const size_t pieces = std::ceil(workers_each);
    const size_t together = std::clamp<double>(1 / workers_each, 1, merchants.count);
    size_t placed = 0;
    for (const auto end = host + merchants.count; host != end; ++host) {
      for (size_t piece = 0; piece < pieces; ++piece, ++number) {
        if (host->witness(stage.witnesses) != stage.witness) continue;
        if (placed++ % together == 0) plans.emplace_back();
        plans.back().pools.push_back({number, group, *host, rps / pieces, kPooledPerWorker / together});
      }
    }
  }
}

void plan_bots(const scenario::Scenario& scenario, double scale, const Population& population,
               const Stage& stage, Plans& plans) {
  WorkerPlan plan;
  double connections = 0;
  for (size_t index = 0; index < scenario.attacks.size(); ++index) {
    const scenario::Attack& attack = scenario.attacks[index];
    BotPlan bots{.attack = index, .most_connections = kBotsPerWorker / scenario.attacks.size()};
    std::ranges::copy_if(population.bots(index), std::back_inserter(bots.hosts), [&](const SourceHost& host) {
      return host.witness(stage.witnesses) == stage.witness;
    });
    if (bots.hosts.empty()) continue;
    bots.connections_per_s =
        attack.connections_per_s / scale * bots.hosts.size() / population.bots(index).size();
    connections +=
        bots.connections_per_s * std::max(0.0, std::min(attack.end_s, scenario.duration_s) - attack.start_s);
    plan.bots.push_back(std::move(bots));
  }
  const size_t workers = std::ceil(std::min(connections / kBotsPerWorker, kMostBotWorkers));
  if (workers == 0) return;
  for (BotPlan& bots : plan.bots) bots.connections_per_s /= workers;
  for (size_t worker = 0; worker < workers; ++worker) {
    for (BotPlan& bots : plans.emplace_back(plan).bots) {
      // A paced bot uses its connection again, so only one worker may have its address.
      if (scenario.attacks[bots.attack].bot_behaviour != scenario::BotBehaviour::paced ||
          bots.hosts.size() < workers)
        continue;
      std::vector<SourceHost> own;
      for (size_t host = worker; host < bots.hosts.size(); host += workers) own.push_back(bots.hosts[host]);
      bots.hosts = std::move(own);
    }
  }
}

}  // namespace

Workers::Workers(const scenario::Scenario& scenario, double scale, const Population& population,
                 const Stage& stage)
    : board_(directory_.path() / "board"), log_(workers_log(stage)) {
  const size_t slots = initial_connections(scenario, scale);
  openings_ = (slots + stage.witnesses - 1 - stage.witness) / stage.witnesses;
  board_->openings_left = last_left_ = openings_;

  Plans plans;
  plan_clients(population, stage, plans);
  // The more workers a machine has, the more seldom each wakes. That adds a turn to a request's wait.
  const Duration turn = std::clamp<Duration>(plans.size() * 1ms, 1ms, 4ms);
  plan_merchants(scenario, scale, population, stage, plans);
  plan_bots(scenario, scale, population, stage, plans);

  for (WorkerPlan& plan : plans) {
    plan.scenario = to_toml(scenario);
    plan.scale = scale;
    plan.out = stage.out;
    plan.board = directory_.path() / "board";
    plan.destination = destination_of(stage, scenario.clients.tls);
    plan.hidden = stage.hidden;
    plan.number = processes_.size() * stage.witnesses + stage.witness;
    plan.turn = turn;
    plan.part_count = population.parts();
    const Path file = directory_.path() / fmt::format("plan-{}.json", plan.number);
    processes_.push_back(start_worker(stage, file, history::encode(plan).dump()));
  }
  patience_until_ = Clock::now() + kPatience;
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

#include "lab/traffic/application_workers.hpp"

#include <sys/prctl.h>

#include <thread>

#include "base/cadence.hpp"
#include "lab/traffic/application.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr double kConnectionsPerWorker = 15'000;
constexpr double kMostWorkers = 64;
constexpr Duration kOrdersPeriod = 10ms;
/// Under load, a receipt and an answer can each be this late.
constexpr Duration kTurn = 1ms;

struct GatewayNumber {
  IpAddress address;
  int number = 0;
};
BOOST_DESCRIBE_STRUCT(GatewayNumber, (), (address, number))

struct Plan {
  std::string scenario;  ///< In TOML.
  std::string out;
  std::string orders;
  std::string name;
  int origin = 0;
  std::string network_namespace;
  Endpoint application;
  std::vector<GatewayNumber> gateways;
};
BOOST_DESCRIBE_STRUCT(Plan, (),
                      (scenario, out, orders, name, origin, network_namespace, application, gateways))

/// Enough for the cap's worth of requests, if each took a second or the slowest 99th percentile.
size_t worker_count(const scenario::Scenario& scenario, double scale) {
  double slowest_ms = std::max(1000.0, scenario.origins.service_ms.p99);
  for (const scenario::Event& event : scenario.events)
    slowest_ms = std::max(slowest_ms, event.service_ms.p99);
  return std::ceil(
      std::min(scenario.origins.cap_rps / scale * slowest_ms / 1000 / kConnectionsPerWorker, kMostWorkers));
}

void serve(const Plan& plan, history::Recorder& recorder) {
  const scenario::Scenario scenario = scenario::parse_scenario(plan.scenario, "the worker's plan");
  OriginStage stage{plan.network_namespace, plan.application};
  for (const GatewayNumber& gateway : plan.gateways) stage.gateways[gateway.address] = gateway.number;
  const Shared<ApplicationOrders> orders(plan.orders);
  Poller poller;
  std::optional<Application> application;
  for (Cadence turns(kTurn); !orders->finished; std::this_thread::sleep_until(turns.next())) {
    if (orders->stopped) {
      application.reset();
    } else if (!application) {
      application.emplace(poller, scenario, plan.origin, stage, Random(scenario.seed, plan.name), recorder);
    }
    if (application) application->set_service_time({orders->median_ms, orders->p99_ms});
    const Instant next = application ? application->tick(Clock::now()) : Instant::max();
    poller.poll(std::min(next - Clock::now(), kOrdersPeriod));
    turns.beat(Clock::now());
  }
}

}  // namespace

ApplicationWorkers::ApplicationWorkers(const scenario::Scenario& scenario, double scale, int origin,
                                       const Stage& stage)
    : orders_(directory_.path() / "orders") {
  set_service_time(scenario.origins.service_ms);
  const OriginStage& place = stage.origins.at(origin);
  Plan plan{.scenario = to_toml(scenario),
            .out = stage.out,
            .orders = directory_.path() / "orders",
            .origin = origin,
            .network_namespace = place.network_namespace,
            .application = place.application};
  for (const auto& [address, number] : place.gateways) plan.gateways.push_back({address, number});
  for (size_t worker = 0; worker < worker_count(scenario, scale); ++worker) {
    plan.name = fmt::format("application-{}-{}", origin, worker);
    processes_.push_back(start_worker(stage, directory_.path() / plan.name, history::encode(plan).dump()));
  }
}

ApplicationWorkers::~ApplicationWorkers() {
  orders_->finished = true;
  const Instant deadline = Clock::now() + 30s;
  for (Process& process : processes_) {
    while (!process.poll() && Clock::now() < deadline) std::this_thread::sleep_for(kOrdersPeriod);
  }
}

void ApplicationWorkers::set_service_time(scenario::Spread service_ms) {
  orders_->p99_ms = service_ms.p99;
  orders_->median_ms = service_ms.median;
}

bool run_application_worker(const history::Json& json) {
  if (!json.contains("application")) return false;
  Plan plan;
  history::decode(json, plan);
  prctl(PR_SET_NAME, "lab-app");
  // A receipt must outlast a machine that is killed, or its answer would seem invented.
  history::Recorder recorder(plan.out, plan.name, history::Writing::resumable);
  try {
    serve(plan, recorder);
  } catch (const std::exception& error) {
    recorder.add(history::LabFailure{Clock::now(), fmt::format("an application failed: {}", error.what())});
    throw;
  }
  return true;
}

}  // namespace seawall::lab::traffic

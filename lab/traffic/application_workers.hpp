// The processes that run this machine's applications. A large origin needs several, for their descriptors,
// and the kernel deals its connections out among them.
#pragma once

#include "base/process.hpp"
#include "lab/history/described.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/board.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// For the workers of one origin, which follow them within 10 ms.
struct ApplicationOrders {
  std::atomic<bool> stopped;
  std::atomic<bool> finished;
  std::atomic<double> median_ms;
  std::atomic<double> p99_ms;
};

class ApplicationWorkers {
 public:
  /// Starts those of one origin.
  ApplicationWorkers(const scenario::Scenario& scenario, double scale, int origin, const Stage& stage);
  /// Waits for them to seal their records.
  ~ApplicationWorkers();

  void set_service_time(scenario::Spread service_ms);
  void set_running(bool running) { orders_->stopped = !running; }

 private:
  TempDirectory directory_;
  Shared<ApplicationOrders> orders_;
  std::vector<Process> processes_;
};

/// If this is the plan of an application's worker, does all its work and returns true.
bool run_application_worker(const history::Json& plan);

}  // namespace seawall::lab::traffic

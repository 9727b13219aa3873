// Everything that uses the mesh during a run: the application, clients, bots, rule churn and probes.
// It runs on threads and processes of its own. The order of calls is that of the declarations.
#pragma once

#include <memory>
#include <optional>

#include "lab/history/recorder.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/population.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// So far, for the progress line.
struct Totals {
  std::uint64_t connections = 0;  ///< Open now.
  std::uint64_t due = 0;          ///< Scheduled requests that are answered, or more than a second old.
  std::uint64_t on_time = 0;
  std::uint64_t rule_changes = 0;  ///< Acknowledged.
};

class Traffic {
 public:
  /// Starts the applications. The arguments must outlive it.
  Traffic(const scenario::Scenario& scenario, double scale, const Population& population, Stage stage,
          history::Recorder& recorder);
  /// Stops everything at once.
  ~Traffic();

  /// Once the controllers have started: writes the initial rules, and has the clients connect, at 80% of
  /// the caps. Call it when routes have settled.
  void prepare();
  /// Whether both are done. Throws if they cannot be.
  [[nodiscard]] bool is_ready() const;
  /// Starts the schedule, the bots, the churn and the probes. The scenario's `demand` events are part of the
  /// schedule. Records Phase::zero.
  void start(Instant zero);
  /// Ends the schedule and makes a last request on each connection. Records Phase::end.
  void end();
  /// Whether every request has an outcome. It records Phase::finished when it first says so.
  [[nodiscard]] bool is_finished();

  // At any time, from the thread that makes the calls above:

  [[nodiscard]] Totals totals() const;
  /// For a `demand` that is not in the scenario, in full-size units.
  void change_demand(std::optional<double> rps, std::optional<double> connections, Duration ramp);
  void set_service_time(int origin, scenario::Spread service_ms);
  /// Stopping closes the application's connections, as a power cut does.
  void set_application_running(int origin, bool running);
  /// Probes a site much more often for a while: call it just before any fault there is done or undone.
  void probe_hard(int site);

  // From any thread, for each IPv4 packet. Both are cheap.

  /// Every packet that a site sends to the outside.
  void tap_leaving(int site, ByteView packet);
  /// Every packet from the clients' namespaces, when it reaches a site's device or is lost.
  void tap_client(int site, history::Fate fate, ByteView packet);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::lab::traffic

// When each clean request is due, and on which connection. The loop is open: nothing here depends on an
// answer. The seed fixes it. A large one is made of independent parts, which take the slots in turn, so
// that no process has to work out all of it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "lab/internet/weighted.hpp"
#include "lab/scenario/scenario.hpp"

namespace seawall::lab::traffic {

/// At the run's scale.
size_t initial_connections(const scenario::Scenario& scenario, double scale);
size_t peak_connections(const scenario::Scenario& scenario, double scale);

struct Part {
  size_t index = 0;
  size_t count = 1;
};

/// Demand moves from what it is at `at_s` to these values, at the run's scale.
struct DemandChange {
  double at_s = 0;
  double ramp_s = 0;
  std::optional<double> rps;
  std::optional<double> connections;
};

/// A slot is the place of one live connection. Its connection is replaced, from another host, at the end of
/// its life. Slots, hosts and requests are numbered within the part.
struct Arrival {
  double at_s = 0;
  size_t slot = 0;
  size_t host = 0;                  ///< In Population::hosts_of().
  bool retires_connection = false;  ///< The slot's connection so far has reached the end of its life.
  std::uint64_t first_request = 0;
  int requests = 0;  ///< More than one is a pipelined burst. None: demand has no more use for the slot.
};

class Schedule {
 public:
  Schedule(const scenario::Scenario& scenario, double scale, Part part = {});

  void change_demand(const DemandChange& change);
  /// The arrivals since the last call.
  std::vector<Arrival> advance(double until_s);

 private:
  struct Ramp {
    double from = 0;
    double to = 0;
    double start_s = 0;
    double length_s = 0;

    [[nodiscard]] double at(double time_s) const;
  };
  struct Slot {
    double last_due_s = -1;
    unsigned generation = 0;
    bool pipelines = false;
  };

  [[nodiscard]] size_t own_share(double connections) const;
  void follow_demand(double now_s);
  void step(double now_s, std::vector<Arrival>& arrivals);
  std::optional<size_t> pick_slot(double now_s);
  Arrival arrive(double now_s, size_t slot, bool renew);

  scenario::Clients clients_;
  Part part_;
  Random random_;
  size_t peak_;
  std::vector<Slot> slots_;
  internet::Weighted slot_weights_;
  std::vector<DemandChange> changes_;  // not yet begun, the latest first
  Ramp rps_;
  Ramp connections_;
  size_t live_;
  std::int64_t steps_ = 0;
  std::uint64_t next_request_ = 1;
  // Poisson processes: each falls at its rate, and fires on passing zero.
  double until_request_ = 0;
  double until_renewal_ = 0;
};

}  // namespace seawall::lab::traffic

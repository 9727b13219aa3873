// The lab's clients in front of Origins, on virtual time. The loop is closed: a connection that the door lets
// in goes on sending, one request after another, and one that it refuses knocks again.
#pragma once

#include <deque>

#include "lab/traffic/schedule.hpp"
#include "tests/admission/origins.hpp"

namespace seawall::admission {

class Crowd {
 public:
  /// The scenario's origins and demand, with every client connected. It has no faults. `distances` are the
  /// round trips from every site to each origin; without them, clients differ in which is nearest.
  Crowd(const scenario::Scenario& scenario, double scale, std::vector<Duration> distances = {});

  /// Every client connects afresh, with one request, and only then does the schedule begin.
  void rush(double connections_per_s);
  /// Every client is connected to this origin.
  void gather_at(size_t origin);

  void run_for(Duration span);
  void kill_origin(size_t origin);
  /// What one origin's clients send within the span arrives all together at its end.
  void hold_up(size_t origin, Duration span);

  /// The least share of the live caps that was used in any 5 s of excess demand, or 1 if there were none.
  [[nodiscard]] double worst_use() const;

  Origins origins;
  std::shared_ptr<Tally> established = std::make_shared<Tally>();
  std::shared_ptr<Tally> fresh = std::make_shared<Tally>();
  double late = 0;  ///< Requests whose answer came over a second after they were due.

 private:
  struct Request {
    size_t slot = 0;
    Instant due;
    bool pipelined = false;  ///< It is sent without waiting for the answer before it.
    int retries_left = 2;
  };
  struct Connection {
    size_t gateway = 0;
    std::deque<Request> requests;  ///< The first is under way.
  };
  using ConnectionPtr = std::shared_ptr<Connection>;
  struct Second {
    double received = 0;
    double refused = 0;
    double live_cap = 0;
  };

  void tick();
  void seat(size_t slot, size_t gateway);
  void leave(size_t slot);
  void send(Request request);
  void connect(Request request);
  void deliver(const ConnectionPtr& connection, Standing standing, Duration way);
  void on_decision(const ConnectionPtr& connection, Standing standing, bool granted);
  void retry(Request request);
  std::optional<size_t> choose_gateway(size_t slot);
  [[nodiscard]] size_t origin_of(size_t gateway) const { return gateway / gateways_each_; }
  /// From the client's site, there and back.
  [[nodiscard]] Duration distance(size_t slot, size_t gateway) const;
  [[nodiscard]] Duration round_trip(size_t slot, size_t gateway) const;

  size_t gateways_each_;
  lab::traffic::Schedule schedule_;
  Instant zero_;
  std::vector<ConnectionPtr> clients_;      ///< By slot.
  std::vector<std::uint32_t> connections_;  ///< By gateway.
  std::vector<Duration> distances_;
  std::deque<std::vector<flows::Room>> rooms_;  ///< Of the last few ticks. Sites know the oldest.
  std::map<size_t, Instant> held_until_;
  std::vector<Second> seconds_{1};
};

}  // namespace seawall::admission

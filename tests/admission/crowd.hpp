// The lab's clients in front of Origins, on virtual time. The loop is closed: a connection that the door lets
// in goes on sending, and one that it refuses knocks again.
#pragma once

#include <deque>

#include "lab/traffic/schedule.hpp"
#include "tests/admission/origins.hpp"

namespace seawall::admission {

class Crowd {
 public:
  /// The scenario's origins and demand, with every client connected. It has no faults.
  Crowd(const scenario::Scenario& scenario, double scale);

  void run_for(Duration span);
  void kill_origin(size_t origin);
  /// What one origin's clients send within the span arrives all together at its end.
  void hold_up(size_t origin, Duration span);

  /// The least share of the live caps that was used in any 5 s of excess demand, or 1 if there were none.
  [[nodiscard]] double worst_use() const;

  Origins origins;
  std::shared_ptr<Tally> established = std::make_shared<Tally>();
  std::shared_ptr<Tally> fresh = std::make_shared<Tally>();

 private:
  struct Client {
    std::optional<size_t> gateway;
    Instant answered_at;  ///< Its next request waits for this.
  };
  struct Request {
    size_t slot = 0;
    int retries_left = 2;
  };
  struct Second {
    double received = 0;
    double refused = 0;
    double live_cap = 0;
  };

  void send(Request request);
  void connect(Request request);
  void deliver(Request request, size_t gateway, Standing standing);
  void retry(Request request);
  std::optional<size_t> choose_gateway(size_t slot);
  [[nodiscard]] size_t origin_of(size_t gateway) const { return gateway / gateways_each_; }
  [[nodiscard]] Duration round_trip(size_t slot) const { return 60ms + slot * 37 % 240 * 1ms; }

  size_t gateways_each_;
  lab::traffic::Schedule schedule_;
  Instant zero_;
  std::vector<Client> clients_;
  std::deque<std::vector<flows::Room>> rooms_;  ///< Of the last few ticks. Sites know the oldest.
  std::map<size_t, Instant> held_until_;
  std::vector<Second> seconds_;
};

}  // namespace seawall::admission

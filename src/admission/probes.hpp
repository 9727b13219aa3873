// Sends the probes of a gateway, to each of its applications. One that refuses the connection has no sockets
// left, which is as good as an answer.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "admission/reading.hpp"
#include "base/loop.hpp"

namespace seawall::admission {

class Probes {
 public:
  explicit Probes(Loop& loop);
  ~Probes();

  /// A frozen application may have requests of this gateway's previous run in its sockets. So those of the
  /// first call are barred until they have answered a probe, and a permit would have cooled.
  void set_applications(const std::vector<Endpoint>& applications);
  /// Probes these for the next second.
  void want(const std::vector<ProbeOrder>& orders);
  /// Call it each tick. It leaves out the applications that have been barred since the start.
  std::vector<Reading> take_readings(Instant now);

  /// Whether nothing may be sent to it: after the start, and while it leaves a probe unanswered for long.
  [[nodiscard]] bool bars(const Endpoint& application) const;
  /// Whether the previous run's requests may still take up this gateway's share.
  [[nodiscard]] bool doubts_previous_run() const;

 private:
  class Target;

  Loop& loop_;
  bool has_begun_ = false;
  std::map<Endpoint, std::unique_ptr<Target>> targets_;
};

}  // namespace seawall::admission

// Follows one kind of attack from sample to sample, and says when one begins and ends. It has no clock.
#pragma once

#include "attacks/report.hpp"

namespace seawall::attacks {

/// Decisions go by the first. The second only labels them.
struct Moment {
  Instant now;
  double unix_s = 0;
};

class Tracker {
 public:
  explicit Tracker(Kind kind) : kind_(kind) {}

  /// Goes on with an attack that an earlier leader left open.
  void resume(Report report, Moment moment);
  /// Returns the attack as it now stands, if one is open or has just ended. A new one takes `next_id`.
  std::optional<Report> observe(const Sample& sample, const std::vector<SteeringStep>& steps, Duration quiet,
                                std::uint64_t next_id, Moment moment);

 private:
  struct Open {
    Report seen;        ///< Up to its last sign.
    Report with_pause;  ///< Up to now, in case it goes on.
    Moment began;
    Instant last_sign;
  };

  Kind kind_;
  std::optional<Open> open_;
  std::optional<Instant> observed_;
};

}  // namespace seawall::attacks

// What probes show about one application. A probe connects, and closes its side without a byte. That is no
// request. A server that is reading closes too, and has by then taken up what was waiting before the probe.
#pragma once

#include <optional>

#include "admission/reading.hpp"

namespace seawall::admission {

class Prober {
 public:
  void on_probe(Instant now);
  /// Returns when the application must have caught up. No probe should begin before then.
  Instant on_answer(Instant now);
  /// Call it each tick. It leaves the application and its answers blank.
  Reading take_reading(Instant now);

 private:
  Reading reading_;
  Instant began_;
  Duration fastest_ = kTickPeriod;  ///< Of recent probes, like the next.
  Duration jitter_{};
  std::optional<Instant> waiting_since_;  ///< Which a probe that replaces an unanswered one leaves as it is.
};

}  // namespace seawall::admission

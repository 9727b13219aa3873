// How much the origins could take at any time, beside how much was asked of them.
#pragma once

#include "lab/checks/demand.hpp"
#include "lab/checks/run.hpp"

namespace seawall::lab::checks {

class LiveCaps {
 public:
  explicit LiveCaps(const Run& run);

  /// The even shares of the gateways that served for the whole time. A frozen application's have none.
  [[nodiscard]] double of(size_t origin, Instant from, Instant until) const;
  [[nodiscard]] double total(Instant from, Instant until) const;
  /// With those of frozen applications too. The lab's still read every request, so they excuse no refusal.
  [[nodiscard]] double offered(Instant from, Instant until) const;
  /// Whether some second that ended in that time had demand of 90% of the live caps.
  [[nodiscard]] bool were_tight(Instant from, Instant until) const;
  /// "Each second from 3.0 s: ..."
  [[nodiscard]] std::string describe(Instant from, Instant until) const;

  const Demand demand;

 private:
  [[nodiscard]] double shares(size_t origin, Instant from, Instant until) const;

  const Run& run_;
  std::vector<Spans> frozen_;  // by origin
};

}  // namespace seawall::lab::checks

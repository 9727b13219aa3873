// Whether claims can succeed, as seen from one gateway. Reachable voters may yet be unable to decide, so it
// looks a key up in each different history, twice a second.
#pragma once

#include "ledger/claim/owner.hpp"

namespace seawall::ledger {

class Availability {
 public:
  explicit Availability(Owner& owner) : owner_(owner) {}

  void tick(Instant now) {
    if (awaited_ == 0 && now - began_ >= (available_ ? kPeriod : kOwnerTick)) begin_round(now);
  }

  [[nodiscard]] bool available() const { return available_; }

 private:
  static constexpr Duration kPeriod = 500ms;

  void begin_round(Instant now) {
    began_ = now;
    all_heard_ = true;
    for (const Range range : owner_.layout().samples()) {
      ++awaited_;
      const auto on_finding = [this](const Finding& finding) {
        all_heard_ &= finding.majority_heard;
        if (--awaited_ == 0 || !all_heard_) available_ = all_heard_;
      };
      owner_.look_up({static_cast<std::uint8_t>(range)}, on_finding, now);
    }
  }

  Owner& owner_;
  Instant began_;
  size_t awaited_ = 0;
  bool all_heard_ = false;
  bool available_ = false;
};

}  // namespace seawall::ledger

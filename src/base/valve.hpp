// The share of newcomers to let in while a queue is served too slowly. It is a PI controller on the queue's
// wait, like PIE (RFC 8033). It works on the share's logarithm, so it is as steady with a hundred times too
// many knocking as with twice. It aims at a short wait and not at none, or the CPU would stand idle.
#pragma once

#include "base/time.hpp"

namespace seawall {

class Valve {
 public:
  /// Until this is called, and again once it has been wide open for a while, it stays open whatever the wait.
  /// So a burst or a pause turns nobody away.
  void engage();

  /// `pressure` is the wait, over the one that is aimed at.
  void update(double pressure, Duration elapsed);

  [[nodiscard]] bool is_engaged() const { return engaged_for_ > 0s; }
  [[nodiscard]] double opening() const { return opening_; }

 private:
  Duration engaged_for_{};
  double integral_ = 0;
  double slack_s_ = 0;
  double opening_ = 1;
};

}  // namespace seawall

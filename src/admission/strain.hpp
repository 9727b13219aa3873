// Sheds load when the gateway runs out of CPU or disk before it reaches its cap.
//
// Being busy is no sign of that, since batches grow with the load. Work that waits is, unless it is a burst
// or the backlog of a pause. So nothing is shed until work has been late for a second of running time. From
// then on, the later a request is, the likelier it is refused, which holds the delay steady whatever the
// capacity.
#pragma once

#include "base/time.hpp"

namespace seawall::admission {

class Strain {
 public:
  /// Call it for each request, before any work is spent on it. `lag` is how long work is waiting at present.
  bool should_shed(Duration lag);
  void tick();

  [[nodiscard]] bool is_strained() const { return ticks_left_ > 0; }

 private:
  int requests_ = 0;
  int late_requests_ = 0;
  int late_ticks_ = 0;
  int ticks_left_ = 0;
  double owed_ = 0;
};

}  // namespace seawall::admission

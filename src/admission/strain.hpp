// Sheds load when the gateway runs out of CPU or disk before it reaches its cap.
//
// Being busy is no sign of that, since batches grow with the load. Work that waits is, unless it is a burst
// or the backlog of a pause. So nothing is shed until work has been late for a second of running time.
//
// The heaviest sources lose their handshakes and requests first. But a refusal costs over half as much as an
// answer, so refusing alone would end with nobody served. What costs a gateway nothing is a client outside
// its door. So of the light sources' requests it refuses a few, and then closes connections as it answers
// them.
#pragma once

#include "admission/weight.hpp"
#include "base/time.hpp"

namespace seawall::admission {

class Strain {
 public:
  struct Relief {
    bool refuse = false;
    bool close = false;  ///< Its connection, after the answer.
  };

  /// Call it for each request, before any work is spent on it. `lag` is how long work is waiting at present.
  Relief relieve(Duration lag, Weight weight);
  /// For a handshake. False if it should be refused.
  bool admit(Weight weight);
  [[nodiscard]] bool sheds(Weight weight) const { return weight >= level_; }
  void tick();

  /// How far the door may be open. It widens slowly, as those who were turned away are still knocking.
  [[nodiscard]] double opening() const { return opening_; }

 private:
  double level_ = kWeights;
  Weight heaviest_ = 0;  ///< That was admitted in this tick.
  int requests_ = 0;
  int late_requests_ = 0;
  int late_ticks_ = 0;
  int ticks_left_ = 0;
  double refusals_owed_ = 0;
  double closings_owed_ = 0;
  double opening_ = 1;
};

}  // namespace seawall::admission

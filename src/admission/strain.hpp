// Sheds load when a shard runs out of CPU or disk before it reaches its cap.
//
// Being busy is no sign of that, since batches grow with the load. Work that waits is, unless it is a burst
// or the backlog of a pause. So the longer work has been late, the more is shed:
//  - after 0.2 s, some of the churners' handshakes, which cost the most and serve the fewest;
//  - after half a second, all that the heaviest sources ask while work is waiting;
//  - after a second, or as soon as the backlog keeps growing, light requests too. A refusal costs over half
//    as much as an answer, so refusing alone would end with nobody served. What costs a gateway nothing is a
//    client outside its door. So it refuses a few, and if that is not enough it closes connections as it
//    answers them, as many as the backlog's growth calls for. Once requests wait for a second it refuses
//    most, until those that are left can be served.
// From then on, or once handshakes wait for a second, a Valve lets in as many newcomers as there is time for.
// Regulars pass it, unless they are the crowd.
#pragma once

#include <deque>

#include "admission/average.hpp"
#include "admission/bucket.hpp"
#include "base/valve.hpp"

namespace seawall::admission {

class Strain {
 public:
  struct Relief {
    bool refuse = false;
    bool close = false;  ///< Its connection, after the answer.
  };

  /// Call it for each request, before any work is spent on it. `lag` is how long work is waiting at present.
  /// Unless a request `is_alone` on a connection here, nobody can tell what closing for it takes away.
  Relief relieve(Duration lag, Weight weight, bool is_alone = true);
  bool admit_handshake(Weight weight, Instant now, bool is_regular = false);
  /// How long a handshake would wait for other work. It keeps newcomers out, and never refuses a request.
  void note_handshake_lag(Duration lag) { seen_.handshake_lag = std::max(seen_.handshake_lag, lag); }
  /// The same for packets in the shard's socket. That wait may hold a pause, so it is believed only as
  /// fast as ticks pass.
  void note_input_lag(Duration lag);
  /// `connections` are those that are open. Without any, closings are not planned.
  void tick(Duration elapsed, size_t connections = 0);

  /// Whether it has lately refused heavy sources.
  [[nodiscard]] bool sheds() const { return level_ < kWeights || refused_churners_; }
  /// How far the door may be open.
  [[nodiscard]] double opening() const;
  /// Whether regulars are a large part of its handshakes, so that the door must hold for them too.
  [[nodiscard]] bool holds_regulars() const { return holds_regulars_; }

 private:
  /// Counts of the present tick.
  struct Seen {
    int requests = 0;
    int delayed = 0;
    int late = 0;
    int closed = 0;
    int handshakes = 0;  ///< That were admitted, like the next two.
    int regulars = 0;
    int churners = 0;
    bool refused_churners = false;
    Weight heaviest = 0;
    Duration handshake_lag{};
    Duration longest_lag{};
    Duration total_lag{};
  };

  struct Closings {
    Duration age{};
    int count = 0;
  };

  [[nodiscard]] Relief relief_for(Duration lag, Weight weight);
  void plan_closings(const Seen& seen, Duration elapsed, size_t connections);
  [[nodiscard]] bool has_time_for(Weight weight, Instant now);
  void watch_regulars(const Seen& seen, Duration elapsed);
  [[nodiscard]] double closing_share(Duration lag) const;

  Seen seen_;
  Duration handshake_lag_{};  ///< In the last tick.
  Duration last_longest_lag_{};
  double growth_ = 0;  ///< Of the lag, in seconds a second.
  int growing_ticks_ = 0;
  Duration latest_lag_{};
  Bucket churners_;
  Average churner_rate_;
  double most_churners_ = HUGE_VAL;  ///< Handshakes a second.
  bool refused_churners_ = false;
  Average handshake_rate_;
  Average regular_rate_;
  double fastest_handshakes_ = 0;  ///< A second, within about a minute.
  bool holds_regulars_ = false;
  double level_ = kWeights;  ///< Weights from here up are refused.
  int delayed_ticks_ = 0;    ///< In a row.
  int late_ticks_ = 0;
  int ticks_left_ = 0;
  double refusals_owed_ = 0;
  double closings_owed_ = 0;
  std::deque<Closings> unfelt_;      ///< Those that cannot show in the lag yet.
  double most_closings_ = HUGE_VAL;  ///< In the present tick.
  Valve valve_;
};

}  // namespace seawall::admission

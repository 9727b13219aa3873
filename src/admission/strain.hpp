// Sheds load when a shard runs out of CPU or disk before it reaches its cap.
//
// Being busy is no sign of that, since batches grow with the load. Work that waits is. So there is one rule:
// new work is taken unless the wait exceeds its patience. Patience is long until the shard is *strained*, so
// that a burst or a pause sheds nothing. Then it is short, and the shorter the heavier the source is.
//
// A refusal costs over half as much as an answer, and only a client outside the door costs nothing. So a
// request is refused only with its connection, or once it is hopeless. A source's handshake has less patience
// than its request, so handshakes get only the time that requests leave, and closing cannot feed itself. The
// door follows the share of handshakes that are taken. Regulars pass it, unless they are the crowd.
#pragma once

#include "admission/average.hpp"
#include "admission/closings.hpp"
#include "admission/fairness/weight.hpp"

namespace seawall::admission {

class Strain {
 public:
  struct Relief {
    bool refuse = false;
    bool close = false;  ///< Its connection, after the refusal.
  };

  /// Call it for each request, before any work is spent on it. `lag` is how long work is waiting at present.
  /// Unless a request `is_alone` on a connection here, nobody can tell what closing for it takes away.
  Relief relieve(Duration lag, Weight weight, bool is_alone = true);
  bool admit_handshake(Weight weight, bool is_regular = false);
  /// How long a handshake would wait for those before it. It keeps newcomers out, and refuses no request.
  void note_handshake_lag(Duration lag);
  /// The same for packets in the shard's socket.
  void note_input_lag(Duration lag);
  /// Call it every kTickPeriod, and not for those that a pause has skipped. `connections` are the open ones.
  void tick(size_t connections = 0);

  /// Whether it has lately had no time for somebody.
  [[nodiscard]] bool sheds() const { return is_strained() || last_.refused_churners; }
  /// Whether it is strained, and even requests wait, so that it has no time for guests.
  [[nodiscard]] bool is_behind() const { return is_shut_ || (is_strained() && delayed_ticks_ > 0); }
  /// How far the door may be open.
  [[nodiscard]] double opening() const { return is_shut_ ? 0 : opening_; }
  /// Whether regulars are a large part of its handshakes, so that the door must hold for them too.
  [[nodiscard]] bool holds_regulars() const { return holds_regulars_; }

 private:
  /// Of one tick.
  struct Seen {
    int requests = 0;
    int delayed = 0;
    int late = 0;
    int handshakes = 0;  ///< That were admitted, like the next.
    int churners = 0;
    int regulars = 0;  ///< That knocked.
    int knocked = 0;   ///< Churners aside, like the next.
    int turned_away = 0;
    bool refused_churners = false;
    Duration longest_lag{};  ///< Of requests and packets.
    Duration longest_handshake_lag{};
  };

  [[nodiscard]] bool is_strained() const { return ticks_left_ > 0; }
  /// A wait may hold a pause, so it is believed only as fast as ticks pass.
  Duration believe(Duration lag);
  [[nodiscard]] Duration backlog() const { return std::max(request_lag_, input_lag_); }
  [[nodiscard]] bool has_time_for_handshake(Weight weight, bool is_regular) const;
  void watch_lateness();
  void move_door();
  void watch_regulars();

  Seen seen_;
  Seen last_;
  // The latest of each.
  Duration request_lag_{};
  Duration input_lag_{};
  Duration handshake_lag_{};

  int delayed_ticks_ = 0;  ///< In a row.
  int late_ticks_ = 0;
  int ticks_left_ = 0;  ///< Of strain.
  double opening_ = 1;
  bool is_shut_ = false;
  Closings closings_;

  Average handshake_rate_;
  Average regular_rate_;
  double fastest_handshakes_ = 0;  ///< A second, within about a minute.
  bool holds_regulars_ = false;
};

}  // namespace seawall::admission

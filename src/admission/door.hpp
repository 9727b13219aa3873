// Decides how many new connections a gateway should be sent, and whether some of its clients should be asked
// to connect afresh, from the load here and elsewhere. Only light demand can close the door: heavier
// sources give way to a newcomer.
#pragma once

#include "admission/average.hpp"
#include "admission/load.hpp"
#include "flows/room.hpp"

namespace seawall::admission {

struct Surroundings {
  Load gateway;
  Load origin;
  Load mesh;  ///< This origin, and every other that is being heard and takes clients.
};

/// What one gateway saw since its last tick.
struct Tick {
  Duration elapsed{};
  double share = 0;
  double first_requests = 0;  ///< Light ones, a second.
  double widest_opening = 1;  ///< By its shards' Strain, like the next.
  bool is_behind = false;
};

class Door {
 public:
  void update(const Surroundings& loads, const Tick& tick);

  [[nodiscard]] flows::Room room() const { return room_; }
  /// Some or all new connections are turned away.
  [[nodiscard]] bool closed() const { return room_.bearable < 1; }
  /// The share of answers after which the connection should close, so that its client lands at another
  /// origin.
  [[nodiscard]] double moving_share() const { return moving_share_; }

 private:
  double share_that_fits(const Surroundings& loads, const Tick& tick);
  double share_to_move(const Surroundings& loads, const Tick& tick);

  Average first_requests_{1.5};
  Average recent_opening_{0.7};
  Average past_opening_{1.5};
  Average lasting_excess_{2};

  flows::Room room_;
  bool rationing_ = false;
  double moving_share_ = 0;
};

}  // namespace seawall::admission

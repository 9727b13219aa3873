// Decides how many new connections a gateway should be sent, and whether some of its clients should be asked
// to connect afresh, from the load here and elsewhere.
#pragma once

#include <array>

#include "admission/average.hpp"
#include "admission/cap.pb.h"
#include "flows/room.hpp"

namespace seawall::admission {

/// The reports of several gateways, added up.
struct Load {
  double home = 0;
  double demand = 0;
  double decided = 0;
  double established_demand = 0;
  double steady_demand = 0;
  double connections = 0;
  double new_connections = 0;
  bool has_room = false;

  void add(const Report& report);
};

/// What one gateway saw since its last tick. Rates are in permits a second, as in a Report.
struct Tick {
  Duration elapsed{};
  double share = 0;
  double established_demand = 0;
  double fresh_demand = 0;
  double backlog = 0;         ///< Requests that are waiting now, without suspects.
  double widest_opening = 1;  ///< 0 while the gateway is under Strain.
};

struct Surroundings {
  Load gateway;
  Load origin;
  Load mesh;  ///< Every gateway that is being heard.
  int live_origins = 1;
};

class Door {
 public:
  void update(const Surroundings& loads, const Tick& tick);

  [[nodiscard]] flows::Room room() const { return room_; }
  /// Some or all new connections are turned away.
  [[nodiscard]] bool closed() const { return room_.bearable < 1; }
  [[nodiscard]] bool mesh_is_busy() const { return mesh_is_busy_; }
  /// This origin is full, and so is the mesh: waiting will not help every request.
  [[nodiscard]] bool overloaded() const { return closed() && mesh_is_busy_; }
  /// The share of answers after which the connection should close, so that its client lands at another
  /// origin.
  [[nodiscard]] double moving_share() const { return moving_share_; }

 private:
  bool is_full(const Surroundings& loads, Duration elapsed);
  double share_that_fits(const Load& origin, const Tick& tick);
  double share_to_move(const Surroundings& loads, const Tick& tick);

  std::array<Average, 3> origin_load_{{{0.1}, {1.5}, {7.5}}};
  Average established_demand_{1.5};
  Average fresh_demand_{1.5};
  std::array<Average, 2> past_opening_{{{0.7}, {1.5}}};
  Average earlier_connections_{0.2};
  Average lasting_load_{3};

  flows::Room room_;
  bool rationing_ = false;
  bool mesh_is_busy_ = false;
  double moving_share_ = 0;
};

}  // namespace seawall::admission

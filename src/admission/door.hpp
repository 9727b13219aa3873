// Decides how many new connections a gateway should be sent, and whether some of its clients should be asked
// to connect afresh, from the load here and elsewhere.
#pragma once

#include <array>

#include "admission/average.hpp"
#include "admission/cap.pb.h"
#include "admission/outlook.hpp"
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
  double waiting = 0;
  double in_flight = 0;
  double spare = 0;  ///< Of a mesh: the permits that nobody asks or waits for, origin by origin.
  bool has_room = false;
  bool takes_clients = false;

  void add(const Report& report);
  void add_origin(const Load& origin);
};

/// What one gateway saw since its last tick. Rates are in permits a second, as in a Report.
struct Tick {
  Duration elapsed{};
  double share = 0;
  double established_demand = 0;
  double fresh_demand = 0;
  double widest_opening = 1;  ///< 0 while the gateway is under Strain.
};

struct Surroundings {
  Load gateway;
  Load origin;
  Load mesh;  ///< This origin, and every other that is being heard and takes clients.
  int live_origins = 1;
};

class Door {
 public:
  void update(const Surroundings& loads, const Tick& tick);

  [[nodiscard]] flows::Room room() const { return room_; }
  /// Some or all new connections are turned away.
  [[nodiscard]] bool closed() const { return room_.bearable < 1; }
  [[nodiscard]] Outlook outlook() const { return outlook_; }
  /// The share of answers after which the connection should close, so that its client lands at another
  /// origin.
  [[nodiscard]] double moving_share() const { return moving_share_; }

 private:
  bool is_full(const Surroundings& loads, Duration elapsed);
  double share_that_fits(const Surroundings& loads, const Tick& tick);
  [[nodiscard]] Outlook::Queue foresee_queue(const Surroundings& loads) const;
  double share_to_move(const Surroundings& loads, const Tick& tick);

  std::array<Average, 3> origin_load_{{{0.1}, {1.5}, {7.5}}};
  Average established_demand_{1.5};
  Average fresh_demand_{1.5};
  std::array<Average, 2> past_opening_{{{0.7}, {1.5}}};
  Average earlier_connections_{0.2};
  Average lasting_load_{3};

  flows::Room room_;
  bool rationing_ = false;
  bool mesh_is_full_ = false;  ///< No origin has room worth moving to.
  Outlook outlook_;
  double moving_share_ = 0;
};

}  // namespace seawall::admission

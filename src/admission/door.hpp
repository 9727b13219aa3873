// Decides how many new connections a gateway should be sent, from the load here and elsewhere.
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
  double steady_demand = 0;
  double connections = 0;
  double new_connections = 0;

  void add(const Report& report);
};

struct Surroundings {
  Load gateway;
  Load origin;
  Load mesh;  ///< Every gateway that is being heard.
  int live_origins = 1;
};

class Door {
 public:
  void update(const Surroundings& loads, Duration elapsed);

  [[nodiscard]] flows::Room room() const { return room_; }
  [[nodiscard]] bool closed() const { return room_.bearable == 0; }

 private:
  bool is_full(const Surroundings& loads, Duration elapsed);

  std::array<Average, 3> origin_load_{{{0.1}, {1.5}, {7.5}}};
  Average earlier_connections_{0.2};
  flows::Room room_;
};

}  // namespace seawall::admission

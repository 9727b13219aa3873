// The size of the mesh that the puppets stand for, and the messages that they all share.
#pragma once

#include "admission/cap.pb.h"
#include "config/mesh_config.hpp"

namespace seawall::bench {

struct Size {
  int sites = 60;
  int gateways = 30;  ///< At three origins.
  double rps = 300'000;
  double connections = 4e6;
  double lifetime_s = 300;  ///< Of a connection.
  int regulars = 0;  ///< That each gateway lists every 10 s, as it does while it turns connections away.

  [[nodiscard]] double opens_per_s_of_a_gateway() const { return connections / gateways / lifetime_s; }
};

struct Script {
  Script(const Size& whole, const config::MeshConfig& config);

  Size size;
  std::vector<admission::News> news;  ///< One gateway's, in order.
  std::string hearsay;
  std::string regulars;
};

}  // namespace seawall::bench

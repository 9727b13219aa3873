// A controller's part in connections. It is a witness, and keeps a copy of the directory. If a power cut
// takes every other copy, and the unsynced end of a gateway's logbook, the next run learns from it whom to
// reset.
#pragma once

#include "flows/directory/subscriber.hpp"
#include "flows/witness.hpp"

namespace seawall::flows {

class ControllerEnd {
 public:
  ControllerEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config);

 private:
  void tick(Instant now);

  mesh::Mesh& mesh_;
  Witness witness_;
  Directory directory_{[](const packet::Flow&, const Claim&, bool) {}};
  Subscriber subscriber_;
  Instant next_offer_;
  Ticker ticker_;
};

}  // namespace seawall::flows

// Starts the nodes that should be running, as an init system would, and records those that end by themselves.
#pragma once

#include "lab/world/events/effects.hpp"

namespace seawall::lab::world {

class Watchdog {
 public:
  /// The references must outlive this.
  Watchdog(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say);

  void tick(Instant now);
  /// Throws, quoting its log, if a node keeps ending by itself.
  void throw_if_crashing() const;

 private:
  World& world_;
  traffic::Traffic& traffic_;
  history::Recorder& recorder_;
  Say say_;
  Stations crashed_;
  Stations left_;
  std::map<StationIndex, int> crashes_;
};

}  // namespace seawall::lab::world

// What the lab makes of a machine that falls silent because it lost power or was cut off. Its sites'
// neighbours drop their routes after the hold time. The machine cannot record its own absence, so the first
// one does.
#pragma once

#include "lab/world/world.hpp"

namespace seawall::lab::run {

class Absences {
 public:
  /// The references must outlive this.
  Absences(const world::Layout& layout, history::Recorder& recorder);

  /// Call it on every tick, for each other machine that has been heard at least once and has not finished.
  void observe(int machine, Instant last_heard, Instant now, world::World& world);

 private:
  enum class Presence : std::uint8_t { present, absent, routes_dropped };

  void record_faults(int machine, Instant at, bool undone);
  void record_announcements(int machine, Instant at, world::World& world);

  const world::Layout& layout_;
  history::Recorder& recorder_;
  std::vector<Presence> machines_;
};

}  // namespace seawall::lab::run

// Decides when each event begins and ends, and whom it hits. On several machines each director follows the
// same schedule with the same picks, and its effects reach that machine's nodes.
#pragma once

#include <deque>

#include "lab/world/events/effects.hpp"

namespace seawall::lab::world {

class Director {
 public:
  /// The references must outlive this.
  Director(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say);

  /// Takes the old disks of those of the scenario's events that come too early for play() to take them.
  void prepare();
  /// Schedules the scenario's events.
  void play(Instant zero);
  /// Does an event now, or for `disk = old` once a copy taken now has aged. `done` is told what was hit.
  void improvise(const scenario::Event& event, Say done);
  /// From now on no event begins. Those in force are still undone on time.
  void end() { ended_ = true; }

  void tick(Instant now);

 private:
  Incident& add(const scenario::Event& event, Say done = {});
  void schedule(Incident& incident, Instant at);
  void copy_disks(const Incident& incident);
  void find_leader(const std::function<void(int leader)>& then);
  [[nodiscard]] Standings standings(int leader) const;
  [[nodiscard]] Random random_for(const Incident& incident) const;
  void begin(Incident& incident, int leader);

  World& world_;
  const Layout& layout_;
  Say say_;
  Effects effects_;
  std::deque<Incident> incidents_;
  std::multimap<Instant, std::function<void()>> agenda_;
  bool ended_ = false;
};

}  // namespace seawall::lab::world

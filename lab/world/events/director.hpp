// Carries events out and undoes them, each on time, and restarts nodes that crash. On several machines each
// director follows the same schedule with the same picks, and acts on its own machine's nodes.
#pragma once

#include <deque>

#include "lab/traffic/traffic.hpp"
#include "lab/world/events/targets.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::world {

class Director {
 public:
  /// Tells the user what has happened.
  using Say = std::function<void(const std::string& text)>;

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
  /// Throws, quoting its log, if a node keeps ending by itself.
  void throw_if_crashing() const;

  void tick(Instant now);

 private:
  struct Incident {
    int number = 0;
    scenario::Event event;
    Say done;
    std::set<Victim> victims;
    std::set<Victim> others;  // of a partition
    Stations stations;
    std::vector<NetworkIndex> shifted;
    std::optional<Instant> began;
    bool undone = false;
  };

  Incident& add(const scenario::Event& event, Say done = {});
  void schedule(Incident& incident, Instant at);
  void copy_disks(const Incident& incident);
  void find_leader(const std::function<void(int leader)>& then);
  [[nodiscard]] Standings standings(int leader) const;
  [[nodiscard]] Random random_for(const Incident& incident) const;
  void begin(Incident& incident, int leader);
  void change(Incident& incident);
  void change_nodes(const Incident& incident);
  void change_backhaul(const Incident& incident);
  void change_applications(const Incident& incident);
  void change_demand(const Incident& incident);
  void drain_sites(const Incident& incident);
  void record(const Incident& incident);
  void supervise(Instant now);
  /// The incidents in force, in the order they began.
  [[nodiscard]] std::vector<const Incident*> in_force(scenario::Action action) const;

  World& world_;
  const Layout& layout_;
  traffic::Traffic& traffic_;
  history::Recorder& recorder_;
  Say say_;
  std::deque<Incident> incidents_;
  std::multimap<Instant, std::function<void()>> agenda_;
  bool ended_ = false;
  Stations crashed_;
  std::map<StationIndex, int> crashes_;
};

}  // namespace seawall::lab::world

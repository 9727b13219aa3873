// What each kind of event does to the world, and how it is undone while others are still in force.
#pragma once

#include "lab/traffic/traffic.hpp"
#include "lab/world/events/targets.hpp"
#include "lab/world/host/sandbox.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::world {

/// Tells the user what has happened.
using Say = std::function<void(const std::string& text)>;

/// An event, with the nodes that it turned out to mean.
struct Incident {
  int number = 0;
  scenario::Event event;
  Say done;  ///< Only one that is not in the scenario has someone waiting for it.
  std::set<Victim> victims;
  std::set<Victim> others;  ///< Of a partition.
  Stations stations;        ///< Of the victims.
  std::array<std::vector<NetworkIndex>, internet::kFamilyCount> shifted;
  bool deleted = false;  ///< Of `remove`: its gateways have had their time to drain.
  bool undone = false;

  /// Holds a copy by each node's name, for `disk = old`.
  [[nodiscard]] Path old_disks() const {
    return inside("disks") / ("before-event-" + std::to_string(number));
  }
};

class Effects {
 public:
  /// The references must outlive this.
  Effects(World& world, traffic::Traffic& traffic, history::Recorder& recorder, Say say);

  /// Both record the change, make it, and describe it. The incident must outlive this.
  std::string impose(Incident& incident);
  std::string undo(Incident& incident);
  /// The second step of `remove`: stops its gateways if they still drain, and takes them out of mesh.toml.
  std::string delete_gateways(Incident& incident);

 private:
  std::string change(Incident& incident);
  void record(const Incident& incident);
  void change_nodes(const Incident& incident);
  void change_backhaul(const Incident& incident);
  void change_demand(const Incident& incident);
  void drain_sites(const Incident& incident);
  void give_drain_orders(bool again);
  void change_membership();
  void change_service_times();
  void change_applications();
  [[nodiscard]] std::vector<const Incident*> in_force(scenario::Action action) const;

  World& world_;
  const Layout& layout_;
  traffic::Traffic& traffic_;
  history::Recorder& recorder_;
  Say say_;
  std::vector<const Incident*> in_force_;  // In the order they began, so the last of a kind wins.
  std::set<Victim> sites_to_order_;        // The controllers have yet to hear of their drain, or of its end.
  bool ordering_ = false;
};

}  // namespace seawall::lab::world

// Which of the lab's real machines holds what.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace seawall::lab::world {

enum class Role : std::uint8_t { site, gateway, controller, application, console };
std::string_view to_string(Role role);

/// Machines with consecutive numbers.
struct MachineGroup {
  int first = 0;
  int count = 1;

  /// The machine of one of `all` stations. Neighbours stay together, so an application that shares a group
  /// with the gateways is beside one of its own.
  [[nodiscard]] int spread(int index, int all) const { return first + index * count / all; }
};

struct Placement {
  int machine = 0;  ///< This process's.
  int machines = 1;
  int witnesses = 1;        ///< The first so many run the clients, the rule changes and the probes.
  bool real_delay = false;  ///< The backhaul between machines has only the delay of their own network.
  std::map<Role, MachineGroup> groups;  ///< Empty, or has every role but the console.

  /// Sets `witnesses` and `groups` from words such as "clients=4" and "sites+controllers=3", each of which
  /// takes the next so many machines. Throws InputError.
  void divide(const std::vector<std::string>& words);

  [[nodiscard]] bool is_witness() const { return machine < witnesses; }
  /// Without groups, origins, controllers and sites are dealt out in that order, from after the witnesses.
  [[nodiscard]] int machine_of_turn(int turn) const { return (witnesses + turn) % machines; }
};

/// Deals items into `bins` of about equal weight, and returns each item's bin.
std::vector<int> deal_evenly(const std::vector<double>& weights, int bins);

}  // namespace seawall::lab::world

// Changes which gateways the mesh has, as docs/operating/changes.md tells an operator to: edit mesh.toml,
// run `seawall init` again, and reload every node, controllers first. Only the first machine edits.
#pragma once

#include "lab/world/mesh/console.hpp"
#include "lab/world/mesh/node.hpp"

namespace seawall::lab::world {

class Membership {
 public:
  /// The references must outlive this.
  Membership(const Layout& layout, const std::vector<Settings>& settings, Fleet& fleet, Console& console)
      : layout_(layout), settings_(settings), fleet_(fleet), console_(console) {}

  void set_removed(std::set<StationIndex> removed);
  /// Has this machine's nodes take what is now in the mesh directory.
  void adopt();

  /// How many times the mesh directory has been changed here.
  [[nodiscard]] int edits() const { return edits_; }

 private:
  void edit();

  const Layout& layout_;
  const std::vector<Settings>& settings_;
  Fleet& fleet_;
  Console& console_;
  std::optional<std::set<StationIndex>> to_remove_;  // in the next edit
  bool editing_ = false;
  int edits_ = 0;
};

}  // namespace seawall::lab::world

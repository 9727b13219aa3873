// A certificate of the mesh that is revoked stays so, whichever revoked.txt a node reads later. Each node
// remembers every serial that it has read, and nodes tell each other.
//
// What it hears counts against users at once. Against nodes it counts only if a controller's list has lost
// the serial, since nodes take their new certificates one by one while a change is applied.
#pragma once

#include "base/state_file.hpp"
#include "identity/profile.hpp"
#include "mesh/mesh.hpp"
#include "node/revocations.pb.h"

namespace seawall::node {

class Revocations {
 public:
  /// `profile` is the node's own, to which this adds what it knows. `on_change` is called, from the loop,
  /// when that has changed for nodes. Throws as check() does.
  Revocations(Loop& loop, mesh::Mesh& mesh, identity::Profile& profile, const Path& state,
              std::function<void()> on_change);
  ~Revocations() { file_.finish(); }

  /// Throws InputError if the profile's own certificate was ever revoked.
  void check(const identity::Profile& fresh) const;
  /// Call it once the profile has been replaced by one from disk. Returns whether it added any node's serial.
  bool take_up();

 private:
  using Serials = std::set<std::string>;

  /// Returns whether anything changed for nodes.
  bool amend_profile();
  void hear(const mesh::Peer& from, ByteView payload);
  void tell(const mesh::Peer& peer);

  Loop& loop_;
  mesh::Mesh& mesh_;
  identity::Profile& profile_;
  std::function<void()> on_change_;
  StateFile file_;
  Serials remembered_;
  wire::Revocations own_;
  std::map<config::NodeId, wire::Revocations> heard_;
  Lifetime lifetime_;
};

}  // namespace seawall::node

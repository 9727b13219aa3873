// Gateways and controllers tell the sites which gateways they cannot reach. A site resets a silent gateway's
// clients only on the word of a majority of either, so a site that is itself cut off resets nobody.
#pragma once

#include <map>

#include "base/loop.hpp"
#include "mesh/mesh.hpp"

namespace seawall::flows {

class Witness {
 public:
  static constexpr Duration kPeriod = 200ms;
  /// On top of the second that the mesh takes to call a peer unreachable.
  static constexpr Duration kPatience = 2s;

  Witness(mesh::Mesh& mesh, const config::MeshConfig& config) : mesh_(mesh), config_(config) {}

  /// Call every kPeriod.
  void tick();

 private:
  /// It reaches no gateway and no majority of the sites, so the fault is likelier to be its own. A site
  /// counts once, however many machines it has.
  [[nodiscard]] bool is_cut_off() const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  std::map<mesh::NodeId, Duration> missed_;  // counted in ticks, so that our own pause accuses nobody
};

}  // namespace seawall::flows

// Gateways and controllers tell the sites which gateways they cannot reach. A site resets a silent gateway's
// clients only on the word of a majority of either, so a site that is itself cut off resets nobody.
//
// A controller may be cut off together with a site and a few gateways. To it, the rest of the mesh seems to
// die at one stroke, which is far less likely. So it says that it is outnumbered, and its sites withdraw.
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
  /// Then it takes the others for dead after all, so that what is left of the mesh serves again.
  static constexpr Duration kLongestDoubt = 5min;

  Witness(mesh::Mesh& mesh, const config::MeshConfig& config) : mesh_(mesh), config_(config) {}

  /// Call every kPeriod.
  void tick();

 private:
  /// It reaches no gateway and no majority of the sites, so the fault is likelier to be its own. A site
  /// counts once, however many machines it has.
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] size_t gateways_reached() const;
  [[nodiscard]] size_t sites_reached() const;
  /// Whether these nodes could serve by themselves: they include a site, most gateways and most origins.
  [[nodiscard]] bool could_serve(const std::function<bool(mesh::NodeId)>& includes) const;
  void review_doubt();

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  std::map<mesh::NodeId, Duration> missed_;    // counted in ticks, so that our own pause accuses nobody
  std::map<mesh::NodeId, Duration> lost_for_;  // of the gateways and sites that it has ever reached
  Duration alone_for_{};
  Duration doubt_left_{};
};

}  // namespace seawall::flows

// Tells nodes that are down from those that run, but refuse some others because they have missed a reload.
//
// Such a site may know none of the present controllers, and announce on the gateways' lease. Such a
// gateway looks to a new site like one behind a broken path. So the leader asks the gateways which machines
// they know, and which of those they reach.
#pragma once

#include <map>
#include <set>

#include "steering/wire.hpp"

namespace seawall::steering {

class Hearsay {
 public:
  Hearsay(mesh::Mesh& mesh, const config::MeshConfig& config) : mesh_(mesh), config_(config) {}

  /// Call it each second.
  void tick(bool is_leading);
  void on_answer(config::NodeId gateway, const wire::Reach& reach);

  /// We reach that gateway, and it says that its config lacks that machine.
  [[nodiscard]] bool refuses(config::NodeId gateway, config::NodeId machine) const;
  /// Gateways go on reaching that machine, and we do not.
  [[nodiscard]] bool is_deaf(config::NodeId machine) const;

 private:
  /// In rounds of questions that were answered, so that our own pause changes nothing.
  struct Span {
    std::uint64_t first = 0;
    std::uint64_t last = 0;
  };

  [[nodiscard]] bool reaches(config::NodeId node) const;

  mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  std::map<config::NodeId, std::set<std::uint32_t>> known_to_;  // by gateway
  std::map<config::NodeId, Span> heard_of_;                     // by machine, since we last reached it
  std::uint64_t round_ = 0;
  bool is_answered_ = false;
};

}  // namespace seawall::steering

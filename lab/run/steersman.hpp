// Puts a policy in charge of the mesh, through the operator's commands alone. The mesh starts frozen. The
// product's planner is given the plan that it made in peacetime and is then set free; a baseline pins sites.
#pragma once

#include <future>

#include "lab/model/baseline.hpp"
#include "lab/model/peacetime.hpp"
#include "lab/world/world.hpp"

namespace seawall::lab::run {

class Steersman {
 public:
  /// Begins peacetime, on a thread and on virtual time. The layout must outlive this.
  Steersman(const world::Layout& layout, model::PolicyName policy);

  /// What mesh.toml must say about steering.
  static std::string settings();

  /// Call it once every site announces, until it says that they announce the peacetime plan.
  bool shape(world::World& world);
  void take_charge(world::World& world, Instant zero);
  void tick(world::World& world, Instant now);

 private:
  static void order(world::World& world, std::vector<std::string> arguments);

  const world::Layout& layout_;
  model::PolicyName policy_;
  std::future<model::Peacetime> peacetime_;
  std::optional<std::vector<internet::Announcement>> plan_;
  std::unique_ptr<model::Baseline> baseline_;
  Instant zero_;
  Instant next_step_;
};

}  // namespace seawall::lab::run

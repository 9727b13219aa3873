#include "lab/run/steersman.hpp"

#include "base/error.hpp"
#include "lab/world/mesh/description.hpp"

namespace seawall::lab::run {

using model::PolicyName;

Steersman::Steersman(const world::Layout& layout, PolicyName policy) : layout_(layout), policy_(policy) {
  if (policy == PolicyName::planner && layout.scenario.peacetime_s > 0) {
    peacetime_ = std::async(std::launch::async, [&layout] {
      return model::run_peacetime(layout.scenario, layout.topology, layout.clean_weight());
    });
  }
}

std::string Steersman::settings() {
  return fmt::format("\n[steering]\nmode = \"frozen\"\nas_relationships = \"{}\"\nprefix_to_as = \"{}\"\n",
                     world::public_links_file().string(), world::public_prefixes_file().string());
}

/// A run whose policy was not in charge would be scored under the wrong name, so a failure ends it.
void Steersman::order(world::World& world, std::vector<std::string> arguments) {
  if (world.layout().placement.machine != 0) return;
  world.console().run(std::move(arguments), [](const Finished& finished) {
    if (finished.exit_code != 0) throw Error("the mesh refused the policy: {}", finished.output);
  });
}

bool Steersman::shape(world::World& world) {
  if (peacetime_.valid()) {
    if (peacetime_.wait_for(0s) != std::future_status::ready) return false;
    model::Peacetime peacetime = peacetime_.get();
    const Path file = world::inside("peacetime-plan.json");
    write_file(file, peacetime.exported_plan);
    order(world, {"steering", "import", file});
    plan_ = std::move(peacetime.announcements);
  }
  return !plan_ || (*plan_ == world.routing().announcements() && world.console().is_idle());
}

void Steersman::take_charge(world::World& world, Instant zero) {
  zero_ = next_step_ = zero;
  if (policy_ == PolicyName::planner) {
    order(world, {"steering", "mode", "auto"});
  } else if (layout_.placement.machine == 0) {
    baseline_ = model::make_baseline(policy_, layout_.topology, world.routing().policy());
  }
}

void Steersman::tick(world::World& world, Instant now) {
  if (!baseline_ || now < next_step_) return;
  next_step_ += 1s;
  std::vector<double> shares(layout_.topology.networks.size());
  std::ranges::transform(layout_.topology.networks, shares.begin(), &internet::Network::client_share);
  std::vector<model::SiteLoad> loads;
  for (const double share : world.by_site(shares)) {
    loads.push_back({world.congestion().utilisation(loads.size()), share});
  }
  const auto steps = baseline_->step(to_seconds(now - zero_), loads);
  // These may fail while the controllers are down, as they would for an operator.
  for (auto& command : model::to_commands(steps, layout_.topology)) world.console().run(std::move(command));
}

}  // namespace seawall::lab::run

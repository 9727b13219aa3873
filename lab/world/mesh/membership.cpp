#include "lab/world/mesh/membership.hpp"

#include "base/error.hpp"
#include "config/mesh_config.hpp"

namespace seawall::lab::world {
namespace {

constexpr Duration kControllersLead = 1s;

}  // namespace

void Membership::set_removed(std::set<StationIndex> removed) {
  if (layout_.placement.machine != 0) return;
  // A mesh cannot be described without a gateway, so the last ones are only stopped.
  if (removed.size() == layout_.with_role(Role::gateway).size()) return;
  to_remove_ = std::move(removed);
  edit();
}

void Membership::edit() {
  if (!to_remove_ || std::exchange(editing_, true)) return;
  write_file(mesh_file(), with_settings(describe_mesh(layout_, *std::exchange(to_remove_, {})), settings_));
  console_.run(init_arguments(), [this](const Finished& finished) {
    if (finished.exit_code != 0) throw Error("`seawall init` refused the changed mesh: {}", finished.output);
    editing_ = false;
    if (to_remove_) return edit();
    ++edits_;
    adopt();
  });
}

void Membership::adopt() {
  const config::MeshConfig mesh = config::parse_mesh_config(read_file(mesh_file()), mesh_file());
  const auto gateways = mesh.gateways();
  for (auto& [index, node] : fleet_) {
    const Station& station = layout_.stations()[index];
    const bool is_member =
        station.role != Role::gateway ||
        std::ranges::any_of(gateways, [&](const auto* gateway) { return gateway->name == station.name; });
    node.set_member(is_member);
    if (is_member)
      node.reload(Clock::now() + (station.role == Role::controller ? Duration() : kControllersLead));
  }
}

}  // namespace seawall::lab::world

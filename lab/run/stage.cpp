#include "lab/run/stage.hpp"

#include <fmt/format.h>

#include "config/mesh_config.hpp"
#include "lab/internet/geography.hpp"
#include "lab/world/mesh/description.hpp"

namespace seawall::lab::run {
namespace {

using world::Role;

Path path_to(const NetworkNamespace& network) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), network.fd());
}

void add_station(traffic::Stage& stage, world::World& world, world::StationIndex index) {
  const world::Station& station = world.layout().stations()[index];
  const bool here = world.layout().is_here(index);
  const Path network = here ? path_to(world.fleet().at(index).host()->network()) : Path();
  if (station.origin >= 0) stage.hidden.push_back(station.address);
  if (station.role == Role::site && here) stage.local_sites.push_back(station.index);
  if (station.role == Role::gateway) stage.gateways.push_back({station.address, config::Ports().mesh});
  if (station.role == Role::application) {
    stage.origins.push_back({network, {station.address, world::kApplicationPort}});
    for (int number = 0; const Endpoint& gateway : stage.gateways)
      stage.origins.back().gateways[gateway.address] = number++;
  }
  if (station.role == Role::console && here) stage.operator_namespace = network;
}

Duration longest_backhaul_round_trip(const world::Layout& layout) {
  Duration longest{};
  for (const world::StationIndex gateway : layout.with_role(Role::gateway)) {
    for (const internet::Site& site : layout.topology.sites)
      longest =
          std::max(longest, 2 * internet::one_way_delay(site.location, layout.stations()[gateway].location));
  }
  return longest;
}

}  // namespace

history::Setup setup_of(const world::Layout& layout, std::string_view policy) {
  const scenario::Scenario& scenario = layout.scenario;
  history::Setup setup{.scenario = scenario.name,
                       .seed = scenario.seed,
                       .scale = layout.scale,
                       .policy = std::string(policy),
                       .duration_s = scenario.duration_s,
                       .controllers = scenario::kControllerCount,
                       .machines = layout.placement.machines,
                       .machine = layout.placement.machine,
                       .witnesses = layout.placement.witnesses,
                       .flood_scale = layout.flood_scale,
                       .backhaul_loss = scenario.sites.backhaul_loss,
                       .backhaul_shared = scenario.sites.backhaul_shared,
                       .backhaul_round_trip = longest_backhaul_round_trip(layout),
                       .site_size = scenario.sites.machines};
  for (const internet::Site& site : layout.topology.sites) {
    setup.sites.push_back({site.name, site.capacity_gbps * 1e9 / layout.flood_scale,
                           site.capacity_mpps * 1e6 / layout.flood_scale});
  }
  for (int origin = 0; origin < scenario.origins.count; ++origin) {
    setup.origins.push_back(
        {world::origin_name(origin), static_cast<double>(layout.cap_rps()), scenario.origins.gateways});
  }
  for (const world::StationIndex site : layout.with_role(world::Role::site)) {
    for (const world::StationIndex gateway : layout.with_role(world::Role::gateway)) {
      const Duration delay =
          internet::one_way_delay(layout.stations()[site].location, layout.stations()[gateway].location);
      setup.backhaul_round_trip = std::max(setup.backhaul_round_trip, 2 * delay);
    }
  }
  return setup;
}

std::vector<traffic::SourceNetwork> source_networks(const world::Layout& layout) {
  const auto& attacks = layout.scenario.attacks;
  std::vector<traffic::SourceNetwork> networks;
  networks.reserve(layout.topology.networks.size());
  for (const internet::Network& network : layout.topology.networks) {
    Duration nearest = Duration::max();
    for (const world::Station& station : layout.stations()) {
      if (station.role != world::Role::gateway) continue;
      nearest = std::min(nearest, internet::one_way_delay(network.location(), station.location));
    }
    networks.push_back(
        {network.prefix, network.client_share, std::vector<double>(attacks.size()), 2 * nearest});
  }
  for (size_t attack = 0; attack < attacks.size(); ++attack) {
    for (const auto& source :
         internet::attack_sources(layout.topology, attacks[attack], layout.scenario.seed, attack, 0)) {
      networks[source.network].bot_weights[attack] = source.share;
    }
  }
  return networks;
}

traffic::Stage stage_of(world::World& world, const Path& out) {
  const world::Layout& layout = world.layout();
  traffic::Stage stage{.out = out,
                       .worker_command = {"/proc/self/exe", "worker"},
                       .witness = layout.placement.machine % layout.placement.witnesses,
                       .witnesses = layout.placement.witnesses,
                       .service = layout.service(),
                       .server_name = std::string(world::kServerName),
                       .service_ca = world::service_ca(),
                       .clients_namespace = path_to(world.outside().clients(true)),
                       .clients_without_timestamps_namespace = path_to(world.outside().clients(false)),
                       .operator_config = world::config_of("admin"),
                       .markers = *Prefix::parse(world::kMarkers),
                       .rule_space = {*Prefix::parse("100.64.0.0/10"), *Prefix::parse("248.0.0.0/6")},
                       .inject = [&world](int site, ByteView packet) {
                         world.wire().inject(world.layout().cables_at(site).front(), packet);
                       }};
  for (world::StationIndex index = 0; index < layout.stations().size(); ++index)
    add_station(stage, world, index);
  return stage;
}

}  // namespace seawall::lab::run

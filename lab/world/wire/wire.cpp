#include "lab/world/wire/wire.hpp"

#include <numeric>

#include "lab/world/host/machine.hpp"

namespace seawall::lab::world {
namespace {

/// A third of what a lane can make, since a flood is never spread evenly.
constexpr double kFloodPpsPerLane = 100'000;
/// Likewise. A request crosses the wire dozens of times, with its tunnel, its ledger and its application.
constexpr double kRequestsPerSecondPerLane = 1000;
/// An idle site sends and receives 400 packets a second. A lane that is not needed only adds wake-ups.
constexpr double kSitesPerLane = 60;

size_t lanes_for(const Layout& layout) {
  double mpps = 0;
  for (const auto& attack : layout.scenario.attacks) mpps += attack.mpps;
  const double flood_pps = std::min(mpps, layout.scenario.sites.capacity_mpps) * 1e6 / layout.flood_scale;
  double rps = layout.scenario.clients.rps;
  for (const auto& event : layout.scenario.events) rps = std::max(rps, event.rps.value_or(0));
  const double wanted = std::max(flood_pps / kFloodPpsPerLane, layout.scenario.sites.count / kSitesPerLane) +
                        rps / layout.scale / kRequestsPerSecondPerLane;
  return std::clamp<size_t>(std::ceil(wanted / layout.placement.machines), 1,
                            std::max(usable_cores() * 3 / 4, 1));
}

/// Gives each lane about the same filter capacity, which bounds its flood.
std::vector<size_t> deal_sites(const Layout& layout, size_t lanes) {
  const auto& sites = layout.topology.sites;
  std::vector<SiteIndex> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](SiteIndex site) { return sites[site].capacity_mpps; });
  std::vector<double> load(lanes);
  std::vector<size_t> lane_of(sites.size());
  for (const SiteIndex site : order) {
    lane_of[site] = std::ranges::min_element(load) - load.begin();
    if (layout.is_here(site)) load[lane_of[site]] += sites[site].capacity_mpps;
  }
  return lane_of;
}

}  // namespace

Wire::Wire(const Layout& layout, const traffic::Population& population, Taps taps, const Ship& ship,
           const std::shared_ptr<const Conditions>& conditions)
    : layout_(layout),
      devices_(layout),
      forwarder_(layout, population, std::move(taps)),
      lanes_(lanes_for(layout)) {
  lane_of_site_ = deal_sites(layout, lanes_.size());
  Random seeds(layout.scenario.seed + layout.placement.machine, "lanes");
  for (size_t lane = 0; lane < lanes_.size(); ++lane) {
    Lane::Setup setup{devices_, forwarder_, layout.placement.machine, ship, {}, seeds()};
    for (const LinkIndex link : layout.links_on(layout.placement.machine)) {
      if (lane_of_site_[layout.topology.links[link].site] == lane) setup.flooded_links.push_back(link);
    }
    lanes_[lane] = std::make_unique<Lane>(std::move(setup), conditions);
  }
}

Lane& Wire::lane_of(Port port) const {
  if (port.kind == PortKind::link) return *lanes_[lane_of_site_[layout_.topology.links[port.index].site]];
  return *lanes_[port.index % lanes_.size()];
}

void Wire::plug(Port port, UniqueFd device) {
  lane_of(port).watch(port, devices_.plug(port, std::move(device)));
}

void Wire::unplug(Port port) {
  lane_of(port).forget(devices_.descriptor(port));
  devices_.unplug(port);
}

void Wire::publish(const std::shared_ptr<const Conditions>& conditions) {
  for (const auto& lane : lanes_) lane->publish(conditions);
  devices_.close_unplugged();
}

void Wire::stop() {
  for (const auto& lane : lanes_) lane->stop();
}

void Wire::inject(LinkIndex link, ByteView packet) {
  devices_.write({PortKind::link, link}, packet, packet::kEtherIpv4);
}

void Wire::receive(Port to, ByteView packet) {
  if (devices_.exists(to)) lane_of(to).receive(to, packet);
}

Duration Wire::take_worst_lateness() {
  Duration worst{};
  for (const auto& lane : lanes_) worst = std::max(worst, lane->take_worst_lateness());
  return worst;
}

}  // namespace seawall::lab::world

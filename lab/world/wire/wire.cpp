#include "lab/world/wire/wire.hpp"

#include <numeric>

#include "lab/world/host/machine.hpp"

namespace seawall::lab::world {
namespace {

/// A third of what a lane can make, since a flood is never spread evenly.
constexpr double kFloodPpsPerLane = 100'000;
/// Likewise. A request passes a device six times: once at its client and its application, and twice at its
/// site and its gateway.
constexpr double kPassesPerSecondPerLane = 18'000;
/// An idle machine of a site sends and receives 400 packets a second. A lane that is not needed only adds
/// wake-ups.
constexpr double kSitesPerLane = 60;
/// A site forwards on a thread for each queue of its devices.
constexpr double kRpsPerSiteQueue = 15'000;
/// Steering may bring this share of the clients to any site, however small.
constexpr double kMostClientsAtASite = 0.2;

double share_here(const Layout& layout, Role role) {
  const auto stations = layout.with_role(role);
  return static_cast<double>(std::ranges::count_if(stations, std::bind_front(&Layout::is_here, &layout))) /
         stations.size();
}

double peak_rps(const scenario::Scenario& scenario) {
  double rps = scenario.clients.rps;
  for (const auto& event : scenario.events) rps = std::max(rps, event.rps.value_or(0));
  for (const auto& merchants : scenario.merchants) rps += merchants.count * merchants.rps;
  return rps;
}

/// Of each site that is here. It bounds the site's flood, and steering sends clients where it is.
std::vector<double> local_capacities(const Layout& layout) {
  std::vector<double> capacities;
  capacities.reserve(layout.topology.sites.size());
  for (const internet::Site& site : layout.topology.sites)
    capacities.push_back(layout.holds(capacities.size()) ? site.capacity_mpps : 0);
  return capacities;
}

/// What one end of the trunk sends reaches one lane of each machine. So a machine uses just enough of its
/// ends that every lane of a like machine hears from two.
size_t senders_for(size_t lanes, int machines) {
  const size_t others = std::max(machines - 1, 1);
  return std::min(lanes, (2 * lanes + others - 1) / others);
}

double flood_pps(const Layout& layout) {
  double mpps = 0;
  for (const auto& attack : layout.scenario.attacks) mpps += attack.mpps;
  return std::min(mpps, layout.scenario.sites.capacity_mpps) * 1e6 / layout.flood_scale;
}

/// A site's flood is made by the lanes of its queues. One machine never has the cores to gain by that.
size_t site_queues_for(const Layout& layout) {
  constexpr double kMostFloodAtASite = 0.04;
  const double for_flood =
      layout.placement.machines > 1 ? kMostFloodAtASite * flood_pps(layout) / kFloodPpsPerLane : 0;
  return std::ceil(
      std::max(for_flood, kMostClientsAtASite * peak_rps(layout.scenario) / layout.scale / kRpsPerSiteQueue));
}

}  // namespace

size_t lanes_for(const Layout& layout) {
  const scenario::Scenario& scenario = layout.scenario;
  const auto capacities = local_capacities(layout);
  const double sites = std::reduce(capacities.begin(), capacities.end()) / scenario.sites.capacity_mpps;
  const double clients = layout.placement.is_witness() ? 1.0 / layout.placement.witnesses : 0;
  const double site_traffic = sites > 0 ? std::max(sites, kMostClientsAtASite) : 0;
  const double passes = clients + 2 * site_traffic + 2 * share_here(layout, Role::gateway) +
                        share_here(layout, Role::application);
  const double wanted = sites * std::max(flood_pps(layout) / kFloodPpsPerLane,
                                         scenario.count_of(scenario::NodeKind::machine) / kSitesPerLane) +
                        passes * peak_rps(scenario) / layout.scale / kPassesPerSecondPerLane;
  return std::clamp<size_t>(std::ceil(wanted), 1, std::max(usable_cores() * 3 / 4, 1));
}

Wire::Wire(const Layout& layout, const traffic::Population& population, Taps taps, const TrunkEnds& trunk,
           const std::shared_ptr<const Conditions>& conditions)
    : layout_(layout),
      lane_count_(trunk.empty() ? lanes_for(layout) : trunk.size()),
      site_queues_(std::clamp<size_t>(site_queues_for(layout), 1, lane_count_)),
      devices_(layout, lane_count_),
      forwarder_(layout, population, std::move(taps)),
      lane_of_site_(deal_evenly(local_capacities(layout), static_cast<int>(lane_count_))) {
  Random seeds(layout.scenario.seed + layout.placement.machine, "lanes");
  for (TrunkEnd* end : std::span(trunk).first(senders_for(trunk.size(), layout.placement.machines)))
    departures_.emplace_back(*end, layout.placement.machines);
  for (size_t lane = 0; lane < lane_count_; ++lane) {
    Lane::Setup setup{.layout = layout, .devices = devices_, .forwarder = forwarder_, .seed = seeds()};
    if (!trunk.empty()) {
      setup.trunk = trunk[lane];
      setup.departures = &departures_[lane % departures_.size()];
    }
    for (const LinkIndex link : layout.links_on(layout.placement.machine)) {
      const size_t first_lane = lane_of_site_[layout.topology.links[link].site];
      if ((lane + lane_count_ - first_lane) % lane_count_ < site_queues_) setup.flooded_links.push_back(link);
    }
    setup.flood_share = 1.0 / site_queues_;
    lanes_.push_back(std::make_unique<Lane>(std::move(setup), conditions));
  }
}

Lane& Wire::lane_of(Port port, size_t queue) const {
  if (port.kind == PortKind::link)
    return *lanes_[(lane_of_site_[layout_.site_of(layout_.station_of(port.index))] + queue) % lane_count_];
  return *lanes_[(port.index + queue) % lane_count_];
}

size_t Wire::queues_of(Port port) const {
  if (port.kind == PortKind::link) return site_queues_;
  if (port.kind != PortKind::station) return port.kind == PortKind::clients ? lane_count_ : 1;
  const Station& station = layout_.stations()[port.index];
  if (station.role == Role::site) return site_queues_;
  return station.origin >= 0 ? lane_count_ : 1;
}

void Wire::plug(Port port, UniqueFd device) {
  lane_of(port, 0).watch(port, devices_.plug(port, 0, std::move(device)));
}

void Wire::plug_new(Port port, const NetworkNamespace& network, const std::string& name) {
  const Framing framing = port.kind == PortKind::link ? Framing::ethernet : Framing::ip;
  for (size_t queue = 0; UniqueFd & end : add_device(network, name, framing, queues_of(port))) {
    lane_of(port, queue).watch(port, devices_.plug(port, queue, std::move(end)));
    ++queue;
  }
}

void Wire::unplug(Port port) {
  for (size_t queue = 0; queue < queues_of(port); ++queue) {
    lane_of(port, queue).forget(devices_.descriptor(port, queue));
    devices_.unplug(port, queue);
  }
}

void Wire::publish(const std::shared_ptr<const Conditions>& conditions) {
  for (const auto& lane : lanes_) lane->publish(conditions);
  devices_.close_unplugged();
}

void Wire::stop() {
  for (const auto& lane : lanes_) lane->stop();
}

void Wire::inject(CableIndex cable, ByteView packet) {
  devices_.write({PortKind::link, cable}, packet, ether_type_of(packet));
}

BorrowedCpu Wire::borrowed_cpu() const {
  BorrowedCpu sum;
  for (const auto& lane : lanes_) lane->add_borrowed_cpu(sum);
  return sum;
}

Duration Wire::take_worst_lateness() {
  Duration worst{};
  for (const auto& lane : lanes_) worst = std::max(worst, lane->take_worst_lateness());
  return worst;
}

}  // namespace seawall::lab::world

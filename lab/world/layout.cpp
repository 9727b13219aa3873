#include "lab/world/layout.hpp"

#include <fmt/format.h>

#include <numeric>

#include "lab/internet/geography.hpp"
#include "lab/internet/routing.hpp"

namespace seawall::lab::world {
namespace {

constexpr std::uint32_t kFirstLinkAddress = 0xac100002;  // 172.16.0.2

IpAddress backhaul_address(std::uint32_t second, std::uint32_t third, std::uint32_t fourth) {
  return IpAddress::from_v4((10U << 24) + (second << 16) + (third << 8) + fourth);
}

/// Each site's share of the clients while all announce alike, plus its share of the capacity, towards which
/// steering moves them.
std::vector<double> expected_loads(const scenario::Scenario& scenario, const internet::Topology& topology) {
  internet::Routing routing(topology, scenario.seed);
  for (LinkIndex link = 0; link < topology.links.size(); ++link) routing.announce(link, 0, 0);
  routing.settle_now();
  std::vector<double> loads;
  loads.reserve(topology.sites.size());
  for (const auto& site : topology.sites) loads.push_back(site.capacity_mpps / scenario.sites.capacity_mpps);
  for (NetworkIndex network = 0; network < topology.networks.size(); ++network) {
    if (const LinkIndex link = routing.route(network).link; link != internet::kNoLink)
      loads[topology.links[link].site] += topology.networks[network].client_share;
  }
  return loads;
}

}  // namespace

history::Node Station::recorded() const {
  using Kind = history::NodeKind;
  constexpr std::array kByRole{Kind::site, Kind::gateway, Kind::controller, Kind::origin, Kind::none};
  return {kByRole.at(static_cast<size_t>(role)), index};
}

history::Role Station::recorded_role() const {
  using Payer = history::Role;
  constexpr std::array kByRole{Payer::site, Payer::gateway, Payer::controller, Payer::application,
                               Payer::other};
  return kByRole.at(static_cast<size_t>(role));
}

Layout::Layout(const scenario::Scenario& scenario, double scale, double flood_scale, Placement placement)
    : scenario(scenario),
      scale(scale),
      flood_scale(flood_scale),
      placement(std::move(placement)),
      topology(internet::generate_topology(scenario)),
      home_network_(std::ranges::max_element(topology.networks, {}, &internet::Network::client_share) -
                    topology.networks.begin()) {
  for (const internet::Network& network : topology.networks) {
    const std::uint32_t first = network.prefix.address().v4();
    ends_.emplace_back(first, first | (~0U >> network.prefix.length()));
  }
  add_sites();
  add_origins();
  add_controllers();
  for (StationIndex station = 0; station < stations_.size(); ++station) {
    by_address_[stations_[station].address.v4()] = station;
  }
}

int Layout::machine_of(Role role, int index, int all, int turn) const {
  return placement.groups.empty() ? placement.machine_of_turn(turn)
                                  : placement.groups.at(role).spread(index, all);
}

void Layout::add_sites() {
  const int first_turn = scenario.origins.count + scenario::kControllerCount;
  for (int turn = first_turn; const internet::Site& site : topology.sites) {
    for (std::uint32_t place = 0; place < site_size(); ++place) {
      const int index = static_cast<int>(stations_.size());
      stations_.push_back({site_size() == 1 ? site.name : fmt::format("{}-m{}", site.name, place), Role::site,
                           index, -1, site.region, site.location, backhaul_address(1, 0, 1 + index),
                           placement.machine_of_turn(turn)});
    }
    ++turn;
  }
  if (placement.groups.empty()) return;
  const MachineGroup group = placement.groups.at(Role::site);
  const std::vector<int> bins = deal_evenly(expected_loads(scenario, topology), group.count);
  for (Station& station : stations_) station.machine = group.first + bins[site_of(station.index)];
}

void Layout::add_origins() {
  // The search for leaks looks for these bytes, so they are unlike any header's, and differ by seed.
  const std::uint32_t block = 101 + scenario.seed % 100;
  for (int origin = 0; origin < scenario.origins.count; ++origin) {
    const scenario::Region region = scenario.origins.region_of(origin);
    const auto add = [&](std::string name, Role role, int index, int all, std::uint32_t second) {
      stations_.push_back({std::move(name), role, index, origin, region, internet::region_centre(region),
                           backhaul_address(second, block, 131 + index),
                           machine_of(role, index, all, origin)});
    };
    for (int gateway = 0; gateway < scenario.origins.gateways; ++gateway) {
      const int index = origin * scenario.origins.gateways + gateway;
      add(fmt::format("gateway-{}", index), Role::gateway, index,
          scenario.count_of(scenario::NodeKind::gateway), 213);
    }
    add(fmt::format("application-{}", origin), Role::application, origin, scenario.origins.count, 229);
  }
}

void Layout::add_controllers() {
  const auto add = [&](std::string_view kind, Role role, int index, int machine, int beside) {
    const scenario::Region region = scenario.origins.region_of(beside);
    stations_.push_back({fmt::format("{}-{}", kind, index), role, index, -1, region,
                         internet::region_centre(region),
                         backhaul_address(role == Role::controller ? 3 : 4, 0, 1 + index), machine});
  };
  for (int index = 0; index < scenario::kControllerCount; ++index) {
    add("controller", Role::controller, index,
        machine_of(Role::controller, index, scenario::kControllerCount, scenario.origins.count + index),
        index);
  }
  for (int machine = 0; machine < placement.machines; ++machine) {
    add("console", Role::console, machine, machine, 0);
  }
}

std::vector<StationIndex> Layout::with_role(Role role) const {
  std::vector<StationIndex> found;
  for (StationIndex station = 0; station < stations_.size(); ++station) {
    if (stations_[station].role == role) found.push_back(station);
  }
  return found;
}

std::optional<StationIndex> Layout::station_at(std::uint32_t address) const {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<LinkIndex> Layout::links_on(int machine) const {
  std::vector<LinkIndex> links;
  for (LinkIndex link = 0; link < topology.links.size(); ++link) {
    if (holder_of(topology.links[link].site) == machine) links.push_back(link);
  }
  return links;
}

std::vector<CableIndex> Layout::cables_of(LinkIndex link) const {
  std::vector<CableIndex> cables(site_size());
  std::iota(cables.begin(), cables.end(), first_cable(link));
  return cables;
}

std::vector<CableIndex> Layout::cables_at(StationIndex station) const {
  std::vector<CableIndex> cables;
  if (stations_[station].role != Role::site) return cables;
  for (const LinkIndex link : topology.sites[site_of(station)].links)
    cables.push_back(first_cable(link) + station % site_size());
  return cables;
}

std::span<const Family> Layout::families() const {
  static constexpr std::array kAll{internet::kIpv4, internet::kIpv6};
  return std::span(kAll).first(scenario.has_ipv6() ? 2 : 1);
}

Endpoint Layout::service() const {
  return {IpAddress::from_v4(kServiceAddress), static_cast<std::uint16_t>(scenario.clients.tls ? 443 : 80)};
}

std::string Layout::service_url() const {
  return fmt::format("{}://{}/", scenario.clients.tls ? "https" : "http", service().address.to_string());
}

std::uint32_t Layout::cap_rps() const {
  return std::max(1.0, std::round(scenario.origins.cap_rps / scale));
}

IpAddress Layout::neighbour_address(CableIndex cable) {
  return IpAddress::from_v4(kFirstLinkAddress + 2 * cable);
}

IpAddress Layout::site_address(CableIndex cable) {
  return IpAddress::from_v4(kFirstLinkAddress + 2 * cable + 1);
}

std::optional<CableIndex> Layout::cable_at(std::uint32_t address) const {
  const CableIndex cable = (address - kFirstLinkAddress) / 2;
  return cable < cable_count() ? std::optional(cable) : std::nullopt;
}

std::string Layout::device_of(LinkIndex link) const {
  return fmt::format("link{}", link - topology.sites[topology.links[link].site].links.front());
}

std::string origin_name(int origin) {
  return fmt::format("origin-{}", origin);
}

}  // namespace seawall::lab::world

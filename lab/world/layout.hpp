// Who is where in the lab, and at which address. Every address is a reserved one:
//
//   203.0.113.0/24  the anycast prefix        10.0.0.0/8     the backhaul
//   240.0.0.0/5     the source networks       172.16.0.0/12  a /31 for each cable
//   198.18.0.0/16   the sources of probes     100.64.0.0/10 and 248.0.0.0/6  what churned rules cover
//
// With IPv6, all but the backhaul and the churned rules have their twins as well.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "lab/history/records.hpp"
#include "lab/internet/topology.hpp"
#include "lab/internet/twins.hpp"
#include "lab/world/placement.hpp"

namespace seawall::lab::world {

using internet::Family;
using internet::LinkIndex;
using internet::NetworkIndex;
using internet::SiteIndex;
using StationIndex = std::uint32_t;
/// A link has a cable from its neighbour's router to each of the site's machines. They are numbered link by
/// link.
using CableIndex = std::uint32_t;

constexpr std::uint32_t kMeshAsn = 64496;
constexpr std::string_view kAnycastPrefix = "203.0.113.0/24";
constexpr std::uint32_t kServiceAddress = 0xcb00710a;  // 203.0.113.10
constexpr std::string_view kServerName = "pay.harborline.example";
constexpr std::string_view kSourceNetworks = "240.0.0.0/5";
constexpr std::string_view kMarkers = "198.18.0.0/16";
constexpr std::uint16_t kApplicationPort = 8080;
constexpr std::uint16_t kSmallMtu = 1280;

/// A host on the backhaul. Each machine of a site is one. The operator sits at the console.
struct Station {
  std::string name;
  Role role = Role::site;
  int index = 0;    ///< Among those of its role.
  int origin = -1;  ///< Of a gateway or an application.
  scenario::Region region{};
  Location location;
  IpAddress address;
  int machine = 0;  ///< Which of the lab's real machines holds it.

  /// Whether it runs `seawall`.
  [[nodiscard]] bool is_node() const { return role <= Role::controller; }
  /// How the history names it. An application stands for its origin.
  [[nodiscard]] history::Node recorded() const;
  /// Whose CPU time its host's is.
  [[nodiscard]] history::Role recorded_role() const;
};

class Layout {
 public:
  /// The scenario must outlive this.
  Layout(const scenario::Scenario& scenario, double scale, double flood_scale, Placement placement = {});

  const scenario::Scenario& scenario;
  const double scale;        ///< Divides the clean load, the bots and the caps.
  const double flood_scale;  ///< Divides the flood, and what sites and links can carry.
  const Placement placement;
  const internet::Topology topology;

  /// The sites' machines come first, site by site, so such a machine's index is also its station's.
  [[nodiscard]] const std::vector<Station>& stations() const { return stations_; }
  [[nodiscard]] std::vector<StationIndex> with_role(Role role) const;
  [[nodiscard]] std::optional<StationIndex> station_at(std::uint32_t address) const;
  /// This machine's own.
  [[nodiscard]] StationIndex console() const { return with_role(Role::console).at(placement.machine); }
  [[nodiscard]] bool is_here(StationIndex station) const {
    return stations_[station].machine == placement.machine;
  }

  [[nodiscard]] std::vector<LinkIndex> links_on(int machine) const;

  [[nodiscard]] std::uint32_t site_size() const { return scenario.sites.machines; }
  [[nodiscard]] SiteIndex site_of(StationIndex station) const { return station / site_size(); }
  /// The real machine that holds all of a site.
  [[nodiscard]] int holder_of(SiteIndex site) const { return stations_[size_t{site} * site_size()].machine; }
  [[nodiscard]] bool holds(SiteIndex site) const { return holder_of(site) == placement.machine; }

  [[nodiscard]] CableIndex cable_count() const { return topology.links.size() * site_size(); }
  [[nodiscard]] CableIndex first_cable(LinkIndex link) const { return link * site_size(); }
  [[nodiscard]] std::vector<CableIndex> cables_of(LinkIndex link) const;
  /// In the order of its site's links. Other stations have none.
  [[nodiscard]] std::vector<CableIndex> cables_at(StationIndex station) const;
  [[nodiscard]] LinkIndex link_of(CableIndex cable) const { return cable / site_size(); }
  [[nodiscard]] StationIndex station_of(CableIndex cable) const {
    return topology.links[link_of(cable)].site * site_size() + cable % site_size();
  }

  /// IPv4, and IPv6 if any client or attack of the scenario uses it.
  [[nodiscard]] std::span<const Family> families() const;
  [[nodiscard]] Endpoint service() const;
  [[nodiscard]] std::string service_url() const;
  /// An origin's cap at this scale.
  [[nodiscard]] std::uint32_t cap_rps() const;
  /// How many times as much of a link the clients fill as at the scenario's own size.
  [[nodiscard]] double clean_weight() const { return flood_scale / scale; }
  /// The network with the most clients.
  [[nodiscard]] NetworkIndex home_network() const { return home_network_; }

  [[nodiscard]] static IpAddress neighbour_address(CableIndex cable);
  [[nodiscard]] static IpAddress site_address(CableIndex cable);
  /// The cable that has this address at either end.
  [[nodiscard]] std::optional<CableIndex> cable_at(std::uint32_t address) const;
  /// The name of a link's device at each machine of its site.
  [[nodiscard]] std::string device_of(LinkIndex link) const;

  /// A network's first address, from which its ICMP errors come.
  [[nodiscard]] std::uint32_t router_address(NetworkIndex network) const { return ends_[network].first; }
  /// A network's last address, which programs under `seawall-lab exec` have.
  [[nodiscard]] std::uint32_t visitor_address(NetworkIndex network) const { return ends_[network].second; }

 private:
  [[nodiscard]] int machine_of(Role role, int index, int all, int turn) const;
  void add_sites();
  void add_origins();
  void add_controllers();

  std::vector<Station> stations_;
  absl::flat_hash_map<std::uint32_t, StationIndex> by_address_;
  NetworkIndex home_network_;
  /// Each network's first and last address, packed for the flood's sake.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> ends_;
};

std::string origin_name(int origin);

}  // namespace seawall::lab::world

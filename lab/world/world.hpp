// Everything round the mesh, put together and kept moving. Ten times a second, what the neighbours heard on
// BGP becomes routes, routes and attacks become the load on each link, and the wire is told the result.
#pragma once

#include <future>

#include "lab/history/recorder.hpp"
#include "lab/internet/routing.hpp"
#include "lab/world/flood/gateway_tap.hpp"
#include "lab/world/mesh/membership.hpp"
#include "lab/world/neighbours/bgp_speakers.hpp"
#include "lab/world/neighbours/flow_routers.hpp"
#include "lab/world/neighbours/sflow_agents.hpp"
#include "lab/world/outside.hpp"
#include "lab/world/wire/backhaul.hpp"

namespace seawall::lab::world {

constexpr Duration kTickPeriod = 100ms;

/// Use it from one thread.
class World {
 public:
  /// Powers every host on. The first tick starts the nodes. The references must outlive this.
  World(const Layout& layout, const traffic::Population& population, history::Recorder& recorder,
        NodeOptions node_options, Taps taps, const TrunkEnds& trunk);

  void tick(Instant now);

  /// What a neighbour now holds. Any thread may call it.
  void hear(Family family, LinkIndex link, internet::Announcement announcement);
  /// In either family.
  [[nodiscard]] internet::Announcement heard(LinkIndex link);
  void record_announcement(CableIndex cable, internet::Announcement announcement, Instant at);
  /// The routers' BFD will notice that this machine of a site has died.
  void miss_bfd(StationIndex station);
  /// How many of its machines the site's routers send to. All, for a site that another real machine holds.
  [[nodiscard]] std::uint32_t machines_in_use(SiteIndex site);
  /// Until this is called, every network follows a change at once and forgives flaps.
  void end_start_up() { starting_up_ = false; }

  void add_attack(const scenario::Attack& attack, Instant zero);
  void end_attacks() { congestion_.end_attacks(); }
  /// `event` names it for repair().
  void impair(int event, Impairment impairment);
  void repair(int event);

  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] const Congestion& congestion() const { return congestion_; }
  /// Whether any of its neighbours holds a route.
  [[nodiscard]] bool is_announcing(SiteIndex site) const;
  /// Flood packets a second that the wire has lately written to this machine's sites.
  [[nodiscard]] double flood_pps() const { return flood_pps_; }
  /// By network. On several machines, or with no connection open, it is how many are to be expected.
  [[nodiscard]] std::vector<double> connections() const;
  /// The sum for each site, over the networks whose route leads there.
  [[nodiscard]] std::vector<double> by_site(const std::vector<double>& by_network) const;
  internet::Routing& routing(Family family = internet::kIpv4) { return routings_[family]; }
  Wire& wire() { return wire_; }
  Outside& outside() { return outside_; }
  Fleet& fleet() { return fleet_; }
  Console& console() { return console_; }
  Membership& membership() { return membership_; }

 private:
  struct SiteTotals {
    Volume offered;
    double flood_offered = 0;
    double flood_upstream = 0;
    double flood_due = 0;
    double flood_delivered = 0;
  };

  Fleet power_on_hosts();
  void follow_session(CableIndex cable, const Adjacency& adjacency, Instant at);
  void move_routes(Instant now);
  std::shared_ptr<const Conditions> conditions_at(Instant now, const std::vector<Volume>& clean);
  void follow_open_flows(Instant now);
  void record_load(Instant now);
  void record_internet(Instant now);
  [[nodiscard]] double seconds(Instant at) const { return to_seconds(at - born_); }

  const Layout& layout_;
  history::Recorder& recorder_;
  const NodeOptions node_options_;
  const Instant born_ = Clock::now();
  bool starting_up_ = true;

  std::vector<internet::Routing> routings_;  // By family.
  std::vector<Adjacency> adjacencies_;       // By cable, for the speakers' thread alone.
  std::mutex hearing_;
  std::vector<Adjacency> heard_;  // By link.
  std::vector<std::tuple<Family, LinkIndex, internet::Announcement>> news_;
  FlowRouters flow_routers_{layout_};
  Congestion congestion_;
  Impairments impairments_;
  std::shared_ptr<const Backhaul> backhaul_;
  std::shared_ptr<const Flows> open_flows_ = std::make_shared<Flows>();

  Instant recorded_ = born_;
  std::vector<SiteTotals> recorded_totals_;
  double flood_pps_ = 0;
  std::map<StationIndex, GatewayTap> gateway_taps_;
  double flood_at_gateways_ = 0;

  Wire wire_;
  Outside outside_;
  SflowAgents sflow_;
  Fleet fleet_;
  Console console_;
  Membership membership_{layout_, node_options_.settings, fleet_, console_};
  BgpSpeakers speakers_;
  std::future<Flows> listing_flows_;
  Instant next_listing_;
};

}  // namespace seawall::lab::world

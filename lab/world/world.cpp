#include "lab/world/world.hpp"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/error.hpp"

namespace seawall::lab::world {
namespace {

/// A wire that holds packets this long has spoilt the score by itself.
constexpr Duration kMostLateness = 1s;
constexpr Duration kNotableLateness = 50ms;

/// Rules are judged to the millisecond against a withdrawal, so the lab's own delay in reading it must not
/// count.
Instant when_sent(std::uint32_t sent_ms, Instant heard) {
  const auto whole_ms = std::chrono::floor<std::chrono::milliseconds>(heard);
  const std::chrono::milliseconds age(static_cast<std::uint32_t>(whole_ms.time_since_epoch().count()) -
                                      sent_ms);
  return age < kMostLateness ? whole_ms - age : heard;  // An older one means that the hold time ran out.
}

Treated totals_of(const TreatmentTally& tally) {
  Treated totals;
  for (size_t i = 0; i < kTreatmentCount; ++i)
    totals[i] = {static_cast<double>(tally.packets[i]), static_cast<double>(tally.bytes[i])};
  return totals;
}

/// Networks break ties differently in each family, so many reach another site over IPv6.
std::vector<internet::Routing> make_routings(const Layout& layout) {
  std::vector<internet::Routing> routings;
  for (const Family family : layout.families())
    routings.emplace_back(layout.topology, layout.scenario.seed + (family << 32));
  return routings;
}

}  // namespace

World::World(const Layout& layout, const traffic::Population& population, history::Recorder& recorder,
             NodeOptions node_options, Taps taps, const TrunkEnds& trunk)
    : layout_(layout),
      recorder_(recorder),
      node_options_(std::move(node_options)),
      routings_(make_routings(layout)),
      adjacencies_(layout.cable_count()),
      heard_(layout.topology.links.size()),
      congestion_(layout, population),
      backhaul_(std::make_shared<Backhaul>(make_backhaul(layout, {}))),
      recorded_totals_(layout.topology.sites.size()),
      wire_(layout, population, std::move(taps), trunk,
            conditions_at(born_, std::vector<Volume>(layout.topology.links.size()))),
      outside_(layout, population, wire_),
      sflow_(layout, [this](CableIndex cable, ByteView packet) { wire_.inject(cable, packet); }),
      fleet_(power_on_hosts()),
      console_(*fleet_.at(layout.console()).host(), node_options_.program),
      speakers_(layout, outside_.routers(), std::bind_front(&World::follow_session, this)) {}

void World::follow_session(CableIndex cable, const Adjacency& adjacency, Instant at) {
  const Adjacency before = std::exchange(adjacencies_[cable], adjacency);
  if (before.of_either() != adjacency.of_either())
    record_announcement(cable, adjacency.of_either(), when_sent(wire_.bgp_sent_ms(cable), at));
  const LinkIndex link = layout_.link_of(cable);
  const auto machines = std::span(adjacencies_).subspan(layout_.first_cable(link), layout_.site_size());
  if (before.flows != adjacency.flows) flow_routers_.hear(link, machines, at);
  for (const Family family : layout_.families()) {
    const Multipath route(machines, family);
    wire_.tally(link).next_hops[family] = route.next_hops;
    hear(family, link, route.best);
  }
}

void World::miss_bfd(StationIndex station) {
  for (const CableIndex cable : layout_.cables_at(station)) speakers_.miss_bfd(cable);
}

// A link on which nobody announces says nothing of who is at work, unless all are so.
std::uint32_t World::machines_in_use(SiteIndex site) {
  if (!layout_.holds(site)) return layout_.site_size();
  MachineSet announcing = 0;
  MachineSet any = 0;
  for (const LinkIndex link : layout_.topology.sites[site].links)
    (heard(link) ? announcing : any) |= wire_.tally(link).next_hops[internet::kIpv4];
  return std::popcount(announcing != 0 ? announcing : any);
}

Fleet World::power_on_hosts() {
  Fleet fleet;
  for (StationIndex station = 0; station < layout_.stations().size(); ++station) {
    if (layout_.is_here(station)) fleet.try_emplace(station, layout_, station, wire_, node_options_);
  }
  return fleet;
}

void World::hear(Family family, LinkIndex link, internet::Announcement announcement) {
  const std::scoped_lock lock(hearing_);
  internet::Announcement& held =
      family == internet::kIpv4 ? heard_[link].announcement : heard_[link].ipv6_announcement;
  if (std::exchange(held, announcement) != announcement) news_.emplace_back(family, link, announcement);
}

internet::Announcement World::heard(LinkIndex link) {
  const std::scoped_lock lock(hearing_);
  return heard_[link].of_either();
}

void World::record_announcement(CableIndex cable, internet::Announcement announcement, Instant at) {
  const LinkIndex link = layout_.link_of(cable);
  const LinkIndex neighbour = link - layout_.topology.sites[layout_.topology.links[link].site].links.front();
  recorder_.add(history::Announcement{at, static_cast<int>(layout_.station_of(cable)),
                                      static_cast<int>(neighbour), announcement.has_value(),
                                      announcement.value_or(0)});
}

void World::tick(Instant now) {
  move_routes(now);
  for (SiteIndex site = 0; site < layout_.topology.sites.size(); ++site)
    congestion_.set_machine_share(site, static_cast<double>(machines_in_use(site)) / layout_.site_size());
  const std::vector<SharedFlowRoutes> flows = flow_routers_.in_force(now);
  std::vector<Volume> clean;
  for (LinkIndex link = 0; link < layout_.topology.links.size(); ++link) {
    const LinkTally& tally = wire_.tally(link);
    clean.push_back({static_cast<double>(tally.clean_packets), static_cast<double>(tally.clean_bytes)});
    congestion_.set_flows(link, flows[link], totals_of(tally.clean_treated), totals_of(tally.flood_treated));
  }
  wire_.publish(conditions_at(now, clean));
  if (now - recorded_ >= 1s - kTickPeriod / 2) {
    record_load(now);
    record_internet(now);
    sflow_.poll(now - born_, congestion_.totals());
    recorded_ = now;
  }
  follow_open_flows(now);
  console_.poll();
}

/// The kernel takes microseconds to list each, so that is done on the side, and less often if they are many.
void World::follow_open_flows(Instant now) {
  constexpr size_t kListedPerSecond = 10'000;
  if (!listing_flows_.valid()) {
    if (flood_pps_ > 0 && layout_.placement.is_witness() && now >= next_listing_)
      listing_flows_ = std::async(std::launch::async, [this] { return outside_.open_flows(); });
  } else if (listing_flows_.wait_for(0s) == std::future_status::ready) {
    open_flows_ = std::make_shared<Flows>(listing_flows_.get());
    next_listing_ = now + 1s * (1 + open_flows_->size() / kListedPerSecond) - 2 * kTickPeriod;
  }
}

void World::move_routes(Instant now) {
  const auto news = [&] {
    const std::scoped_lock lock(hearing_);
    return std::exchange(news_, {});
  }();
  for (const auto& [family, link, announcement] : news)
    routings_[family].announce(link, announcement, seconds(now));
  for (internet::Routing& routing : routings_) {
    if (starting_up_ && !news.empty()) routing.settle_now();
    routing.advance(seconds(now));
  }
}

std::shared_ptr<const Conditions> World::conditions_at(Instant now, const std::vector<Volume>& clean) {
  auto conditions = std::make_shared<Conditions>();
  for (const Family family : layout_.families()) conditions->routes[family] = routings_[family].routes();
  conditions->links = congestion_.update(seconds(now), conditions->routes, clean);
  conditions->backhaul = backhaul_;
  conditions->open_flows = open_flows_;
  return conditions;
}

void World::record_load(Instant now) {
  const Duration span = now - recorded_;
  flood_pps_ = 0;
  for (SiteIndex site = 0; site < recorded_totals_.size(); ++site) {
    if (!layout_.holds(site)) continue;
    SiteTotals totals;
    for (const LinkIndex link : layout_.topology.sites[site].links) {
      totals.offered += congestion_.totals()[link].offered;
      totals.flood_offered += congestion_.totals()[link].flood_offered;
      totals.flood_upstream += congestion_.totals()[link].flood_upstream;
      totals.flood_due += congestion_.totals()[link].flood_passed;
      totals.flood_delivered += static_cast<double>(wire_.tally(link).flood_packets);
    }
    const SiteTotals before = std::exchange(recorded_totals_[site], totals);
    const Volume rate = (totals.offered - before.offered) * (1 / to_seconds(span));
    const double delivered = totals.flood_delivered - before.flood_delivered;
    recorder_.add(history::SiteLoad{now, span, static_cast<int>(site), rate.bytes * 8, rate.packets,
                                    totals.flood_offered - before.flood_offered,
                                    totals.flood_due - before.flood_due, delivered,
                                    totals.flood_upstream - before.flood_upstream});
    flood_pps_ += delivered / to_seconds(span);
  }
}

void World::record_internet(Instant now) {
  int unrouted = 0;
  for (NetworkIndex network = 0; network < layout_.topology.networks.size(); ++network) {
    const auto is_unrouted = [&](const internet::Routing& each) {
      return each.route(network).link == internet::kNoLink;
    };
    unrouted += std::ranges::any_of(routings_, is_unrouted) ? 1 : 0;
  }
  for (const StationIndex gateway : layout_.with_role(Role::gateway)) {
    if (layout_.is_here(gateway)) flood_at_gateways_ += gateway_taps_[gateway].poll(fleet_.at(gateway).pid());
  }
  // A gateway may drop a segment between the tunnel and its stack, where the lab cannot see. So whatever a
  // site had no way to refuse counts as well.
  for (const LinkIndex link : layout_.links_on(layout_.placement.machine)) {
    flood_at_gateways_ += wire_.tally(link).flood_on_open_flows.exchange(0);
  }
  const Duration lateness = wire_.take_worst_lateness();
  if (starting_up_) return;
  recorder_.add(history::InternetState{now, static_cast<int>(routing().damped_networks()), unrouted,
                                       flood_at_gateways_});
  if (lateness < kNotableLateness) return;
  const std::string what =
      fmt::format("the wire held a packet {:.0f} ms too long", to_milliseconds(lateness));
  spdlog::warn(what);
  if (lateness >= kMostLateness) recorder_.add(history::LabFailure{now, what});
}

void World::add_attack(const scenario::Attack& attack, Instant zero) {
  if (attack.ipv6_share > 0 && !layout_.scenario.has_ipv6())
    throw InputError("this lab has no IPv6: start it with --set clients.ipv6_share=0.4");
  congestion_.add_attack(attack, seconds(zero));
}

void World::impair(int event, Impairment impairment) {
  impairments_[event] = std::move(impairment);
  backhaul_ = std::make_shared<Backhaul>(make_backhaul(layout_, impairments_));
}

void World::repair(int event) {
  impairments_.erase(event);
  backhaul_ = std::make_shared<Backhaul>(make_backhaul(layout_, impairments_));
}

bool World::is_announcing(SiteIndex site) const {
  return std::ranges::any_of(layout_.topology.sites[site].links, [&](LinkIndex link) {
    return routings_[internet::kIpv4].announcements()[link].has_value();
  });
}

std::vector<double> World::connections() const {
  std::vector<double> counts(layout_.topology.networks.size());
  if (layout_.placement.machines == 1) counts = outside_.open_connections();
  if (std::reduce(counts.begin(), counts.end()) > 0) return counts;
  std::ranges::transform(layout_.topology.networks, counts.begin(), &internet::Network::client_share);
  return counts;
}

std::vector<double> World::by_site(const std::vector<double>& by_network) const {
  std::vector<double> sums(layout_.topology.sites.size());
  for (NetworkIndex network = 0; network < by_network.size(); ++network) {
    const LinkIndex link = routings_[internet::kIpv4].route(network).link;
    if (link != internet::kNoLink) sums[layout_.topology.links[link].site] += by_network[network];
  }
  return sums;
}

}  // namespace seawall::lab::world

#include "lab/model/control.hpp"

#include "lab/model/mesh.hpp"

namespace seawall::model {
namespace {

constexpr size_t kCountersLateS = 2;
constexpr double kOwnNoise = 0.03;
constexpr double kDiscardNoise = 0.1;

Instant instant_of(double time_s) {
  return Instant{} + from_seconds(time_s);
}

}  // namespace

Control::Control(const scenario::Scenario& scenario, const internet::Topology& topology, Aids aids,
                 Planner planner)
    : topology_(topology),
      aids_(aids),
      planner_(std::move(planner)),
      random_(scenario.seed, "counters"),
      report_losses_(scenario.seed, "reports"),
      layout_(
          std::make_shared<steering::Layout>(configured_sites(topology, scenario.internet.flowspec_rules))),
      atlas_(std::make_shared<steering::Atlas>(aids.public_map ? public_atlas(topology, scenario)
                                                               : steering::Atlas{})),
      arrivals_(topology.sites.size()),
      counters_(topology.links.size()),
      orders_(topology.links.size()),
      filters_(topology.links.size()) {
  for (const internet::Network& network : topology.networks)
    sources_.push_back(atlas_->source_of(network.prefix.address()));
  for (const config::Site& site : configured_sites(topology)) {
    meters_.emplace_back(site);
    counter_biases_.push_back(kDiscardNoise * random_.normal());
  }
}

void Control::on_arrival(internet::NetworkIndex network, internet::LinkIndex link) {
  arrivals_[topology_.links[link].site].push_back(
      {sources_[network], static_cast<steering::LinkIndex>(link), 1});
}

void Control::tick(double now_s, const internet::Links& links, const std::vector<internet::Rate>& junk,
                   const std::vector<double>& clean_bps, const Health& health) {
  const Instant now = instant_of(now_s);
  if (health.leader != leader_) change_leader(health.leader, now);
  for (internet::SiteIndex site = 0; site < topology_.sites.size(); ++site) {
    steering::SiteReport report = measure(site, links, now);
    for (size_t index = 0; index < report.loads.size(); ++index) {
      const internet::LinkIndex link = topology_.sites[site].links[index];
      steering::LinkLoad& load = report.loads[index];
      load.junk_bits_per_s =
          load.bits_per_s * junk[link].bits_per_s / std::max(1.0, links.offered[link].bits_per_s);
      load.clean_bits_per_s = load.bits_per_s * clean_bps[link] /
                              std::max({1.0, clean_bps[link], links.offered[link].bits_per_s});
      load.junk_packets_per_s =
          load.packets_per_s * junk[link].packets_per_s / std::max(1.0, links.offered[link].packets_per_s);
    }
    if (!scheduler_) continue;
    // A report is one datagram. The mesh's ten pings a second get through any loss that a lease survives.
    const SiteHealth& state = health.sites[site];
    report.capacity_bps = layout_->sites[site].capacity_bps;
    report.capacity_pps = layout_->sites[site].capacity_pps * state.machine_share;
    if (state.reports && !report_losses_.chance(state.backhaul_loss))
      scheduler_->on_report(site, std::move(report), now);
    if (state.reports || !health.leader_reaches_gateways) scheduler_->presume_alive(site, now);
  }
  if (!scheduler_) return;

  if (const auto proposal = std::exchange(proposal_, std::nullopt)) scheduler_->adopt(*proposal, now);
  for (size_t site = 0; site < topology_.sites.size(); ++site) {
    const bool drained = health.sites[site].drained;
    if (drained != scheduler_->state().drained[site])
      scheduler_->drain({static_cast<steering::SiteIndex>(site)}, drained, true, now);
  }
  if (const auto situation = scheduler_->tick(now)) proposal_ = planner_(*situation);

  if (std::exchange(stored_revision_, scheduler_->revision()) != scheduler_->revision()) {
    stored_ = save_state(scheduler_->state(), *layout_, now);
  }
  const steering::ExportActions orders = scheduler_->state().orders(*layout_);
  for (size_t link = 0; link < orders.size(); ++link) {
    if (!health.sites[topology_.links[link].site].reports) continue;
    orders_[link] = orders[link];
    filters_[link] = scheduler_->state().upstream.filters[link];
  }
}

steering::SiteReport Control::measure(internet::SiteIndex site, const internet::Links& links, Instant now) {
  std::vector<steering::Received> totals;
  const double error = std::exp(counter_biases_[site] + kDiscardNoise * random_.normal());
  for (const internet::LinkIndex link : topology_.sites[site].links) {
    Counters& counters = counters_[link];
    const internet::Rate passed =
        links.offered[link] * (links.pass[link] * std::exp(kOwnNoise * random_.normal()));
    const std::int64_t packets = std::llround(passed.packets_per_s);
    counters.received.packets += packets;
    counters.received.bytes += std::llround(passed.bits_per_s / 8) - internet::kWireBytesPerFrame * packets;
    counters.sent += passed.packets_per_s;
    if (links.pass[link] < 1)
      counters.discards += passed.packets_per_s * std::max(0.0, error / links.pass[link] - 1);
    counters.on_their_way.push_back({link, static_cast<std::uint32_t>(std::llround(counters.sent)),
                                     static_cast<std::uint32_t>(std::llround(counters.discards))});
    if (counters.on_their_way.size() > kCountersLateS) {
      if (aids_.neighbour_counters)
        meters_[site].on_neighbour_counters(totals.size(), counters.on_their_way.front(), now);
      counters.on_their_way.pop_front();
    }
    totals.push_back(counters.received);
  }
  return {meters_[site].measure(totals, now), std::vector<bool>(totals.size(), true),
          std::exchange(arrivals_[site], {})};
}

/// A new leader has only what its predecessors stored. A plan that was being made is lost.
void Control::change_leader(std::optional<int> leader, Instant now) {
  leader_ = leader;
  scheduler_.reset();
  proposal_.reset();
  stored_revision_ = 0;
  if (!leader) return;
  scheduler_.emplace(layout_, atlas_, config::SteeringSettings{},
                     stored_.is_null() ? steering::State(*layout_, now) : load_state(stored_, *layout_, now),
                     now);
}

std::string Control::export_plan(double now_s) const {
  const Instant now = instant_of(now_s);
  return steering::export_plan(scheduler_ ? scheduler_->state() : steering::State(*layout_, now), *layout_,
                               now)
      .dump();
}

}  // namespace seawall::model

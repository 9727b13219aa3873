#include "lab/model/model.hpp"

#include "lab/internet/geography.hpp"
#include "lab/model/clientele.hpp"
#include "lab/model/flood.hpp"
#include "lab/model/mesh.hpp"
#include "lab/model/oracle.hpp"
#include "lab/model/peacetime.hpp"
#include "lab/model/scribe.hpp"
#include "steering/planner/planner.hpp"

namespace seawall::model {
namespace {

using internet::kNoLink;
using internet::LinkIndex;
using internet::Links;
using internet::Rate;
using Connection = Clientele::Connection;

/// Steps a second at a time. Peacetime runs on negative times.
class Simulation {
 public:
  Simulation(const scenario::Scenario& scenario, const internet::Topology& topology, PolicyName policy,
             Aids aids, double clean_weight)
      : scenario_(scenario),
        topology_(topology),
        clean_weight_(clean_weight),
        policy_(policy),
        random_(scenario.seed, "requests"),
        routing_(topology, scenario.seed),
        flowspec_(topology, scenario.internet.flowspec_rules),
        faults_(scenario, topology, routing_),
        flood_(scenario, topology),
        scribe_(scenario, topology, routing_),
        wanted_(topology.links.size(), 0),
        passed_(topology.links.size(), 1) {
    if (policy == PolicyName::planner || policy == PolicyName::oracle) {
      control_.emplace(scenario, topology, aids,
                       [this](const steering::Situation& situation) { return plan(situation); });
    } else {
      baseline_ = make_baseline(policy, topology, routing_.policy());
    }
    for (LinkIndex link = 0; link < wanted_.size(); ++link) routing_.announce(link, 0, 0);
    routing_.settle_now();
  }

  void live_through_peacetime() {
    constexpr double kLongestS = 600;  // Shaping is long over by then.
    clientele_.emplace(scenario_, topology_, true);
    const int seconds = control_ ? static_cast<int>(std::min(kLongestS, scenario_.peacetime_s)) : 0;
    for (int second = -seconds; second < 0; ++second) step(second);
  }

  [[nodiscard]] Peacetime peacetime() const { return {control_->export_plan(0), wanted_}; }

  Outcome run() {
    clientele_.emplace(scenario_, topology_, false);
    const RoundTrips round_trips = measure_round_trips();
    for (int second = 0; second < scenario_.duration_s; ++second) step(second);
    Outcome outcome{scribe_.finish(), round_trips, longest_plan_s_};
    outcome.report.policy = to_string(policy_);
    return outcome;
  }

 private:
  void step(double now_s) {
    const Health health = faults_.advance(now_s, standings());
    announce(now_s, health);
    const double moved = follow_routes(now_s);

    const std::vector<Flood::Stream> flood = flood_.at(now_s + 0.5, routing_.routes());
    double flood_pps = 0;
    for (const Flood::Stream& stream : flood) flood_pps += stream.rate.packets_per_s;
    const internet::Ingress ingress = route(flood, health);
    std::vector<double> machine_shares(health.sites.size());
    std::ranges::transform(health.sites, machine_shares.begin(), &SiteHealth::machine_share);
    const Links links(topology_, ingress.offered(), machine_shares);
    passed_ = links.pass;

    const lab::report::Second second = serve_clients(ingress, links, health);
    if (now_s >= 0) scribe_.note_second(health, links, second, flood_pps, moved);
    steer(now_s + 1, ingress, links, health);
  }

  void announce(double now_s, const Health& health) {
    for (LinkIndex link = 0; link < wanted_.size(); ++link) {
      const SiteHealth& site = health.sites[topology_.links[link].site];
      const bool withdrawn = !site.announces || (baseline_ && site.drained);
      const internet::Announcement announcement = withdrawn ? std::nullopt : wanted_[link];
      if (now_s >= 0 && announcement != routing_.announcements()[link])
        scribe_.note_change(now_s, link, announcement);
      routing_.announce(link, announcement, now_s);
      if (control_)
        flowspec_.ask(link, site.announces ? to_rules(control_->filters()[link]) : internet::FlowspecRules{},
                      now_s);
    }
    flowspec_.advance(now_s + 0.5);
  }

  internet::Ingress route(const std::vector<Flood::Stream>& flood, const Health& health) {
    internet::Ingress ingress(flowspec_);
    rates_.assign(topology_.networks.size(), {});
    for (const auto& [source, rate, junk] : flood) {
      rates_[source.network] += rate;
      if (const LinkIndex link = routing_.route(source.network).link; link != kNoLink)
        ingress.add_flood(link, source, rate, junk);
    }
    const std::vector<double> shares = clientele_->request_shares();
    // Unweighted, all clean traffic is a thousandth of the capacity, and its details are of no account.
    const bool is_weighted = clean_weight_ > 1;
    Rate per_request = clientele_->per_request();
    if (is_weighted) per_request += Clientele::overhead_per_request();
    clean_bps_.assign(topology_.links.size(), 0);
    for (internet::NetworkIndex network = 0; network < shares.size(); ++network) {
      const Rate rate = per_request * (clean_weight_ * health.rps * shares[network]);
      rates_[network] += rate;
      const LinkIndex link = routing_.route(network).link;
      if (link == kNoLink) continue;
      const Rate sent = is_weighted ? rate * Clientele::copies_at(passed_[link]) : rate;
      ingress.add_clean(link, network, sent);
      if (is_weighted) clean_bps_[link] += sent.bits_per_s;
    }
    return ingress;
  }

  /// Returns how many connections changed site.
  double follow_routes(double now_s) {
    const auto site_of = [&](LinkIndex link) {
      return link == kNoLink ? kNoLink : topology_.links[link].site;
    };
    std::vector<bool> moved(topology_.networks.size());
    for (const double time_s : {now_s, now_s + 0.5}) {
      for (const internet::Move& move : routing_.advance(time_s))
        moved[move.network] = site_of(move.from.link) != site_of(move.to.link);
    }
    const auto has_moved = [&](const Connection& connection) { return moved[connection.network]; };
    return clientele_->scale() *
           static_cast<double>(std::ranges::count_if(clientele_->connections(), has_moved));
  }

  lab::report::Second serve_clients(const internet::Ingress& ingress, const Links& links,
                                    const Health& health) {
    const auto loss_on = [&](LinkIndex link, internet::NetworkIndex network) {
      if (link == kNoLink) return 1.0;
      const SiteHealth& site = health.sites[topology_.links[link].site];
      if (!site.serves || 2 * site.delay_s >= 1) return 1.0;
      const double replies_pass = scenario_.sites.backhaul_shared ? links.pass[link] : 1;
      return 1 - ingress.pass(link, network) * links.pass[link] * replies_pass * (1 - site.backhaul_loss) *
                     (1 - site.backhaul_loss);
    };
    const auto ways_of = [&](const Connection& connection) {
      const internet::Route route = routing_.route(connection.network);
      return std::pair(route.link, connection.flips ? route.alternate : route.link);
    };
    const auto loss_of = [&](const Connection& connection) {
      const auto [link, other] = ways_of(connection);
      return (loss_on(link, connection.network) + loss_on(other, connection.network)) / 2;
    };
    lab::report::Second second = clientele_->play(loss_of, [&](const Connection& connection) {
      const auto [link, other] = ways_of(connection);
      if (control_) control_->on_arrival(connection.network, random_.chance(0.5) ? link : other);
    });
    second.on_time *= health.served_share;
    return second;
  }

  void steer(double now_s, const internet::Ingress& ingress, const Links& links, const Health& health) {
    flood_by_site_.assign(topology_.sites.size(), 0);
    for (LinkIndex link = 0; link < wanted_.size(); ++link)
      flood_by_site_[topology_.links[link].site] += links.offered[link].packets_per_s;
    if (control_) {
      control_->tick(now_s, links, ingress.junk(), clean_bps_, health);
      std::ranges::transform(control_->orders(), wanted_.begin(), to_announcement);
      return;
    }
    std::vector<SiteLoad> loads;
    loads.reserve(links.utilisation.size());
    for (const double utilisation : links.utilisation) loads.push_back({utilisation});
    const std::vector<double> shares = clientele_->request_shares();
    for (size_t network = 0; network < shares.size(); ++network) {
      const LinkIndex link = routing_.route(network).link;
      if (link != kNoLink) loads[topology_.links[link].site].client_share += shares[network];
    }
    for (const SiteStep& step : baseline_->step(now_s, loads)) {
      for (const LinkIndex link : topology_.sites[step.site].links) wanted_[link] = step.announcement;
    }
  }

  steering::Proposal plan(const steering::Situation& situation) {
    const Instant began = Clock::now();
    steering::Proposal proposal = policy_ == PolicyName::oracle
                                      ? propose_knowing_all(situation, topology_, routing_.policy(), rates_,
                                                            clientele_->request_shares())
                                      : propose(situation);
    longest_plan_s_ = std::max(longest_plan_s_, to_seconds(Clock::now() - began));
    return proposal;
  }

  [[nodiscard]] Standings standings() const {
    Standings standings{std::vector<double>(topology_.networks.size()),
                        std::vector<double>(topology_.sites.size()), flood_by_site_};
    standings.flood_by_site.resize(topology_.sites.size());
    for (const Connection& connection : clientele_->connections()) {
      ++standings.connections_by_network[connection.network];
      const LinkIndex link = routing_.route(connection.network).link;
      if (link != kNoLink) ++standings.connections_by_site[topology_.links[link].site];
    }
    return standings;
  }

  [[nodiscard]] RoundTrips measure_round_trips() const {
    std::vector<double> times_ms;
    for (const Connection& connection : clientele_->connections()) {
      const LinkIndex link = routing_.route(connection.network).link;
      if (link == kNoLink) continue;
      const Location site = topology_.sites[topology_.links[link].site].location;
      times_ms.push_back(2 * to_milliseconds(internet::one_way_delay(
                                 topology_.networks[connection.network].location(), site)));
    }
    std::ranges::sort(times_ms);
    return times_ms.empty() ? RoundTrips{}
                            : RoundTrips{times_ms[times_ms.size() / 2], times_ms[times_ms.size() * 95 / 100]};
  }

  const scenario::Scenario& scenario_;
  const internet::Topology& topology_;
  double clean_weight_;
  PolicyName policy_;
  Random random_;
  internet::Routing routing_;
  internet::Flowspec flowspec_;
  Faults faults_;
  Flood flood_;
  Scribe scribe_;
  std::optional<Clientele> clientele_;
  std::optional<Control> control_;  // One of these two steers.
  std::unique_ptr<Baseline> baseline_;

  std::vector<internet::Announcement> wanted_;  // By link, as are the next two.
  std::vector<double> passed_;                  // The share of packets, in the last second.
  std::vector<double> clean_bps_;
  std::vector<Rate> rates_;  // By network, in the last second.
  std::vector<double> flood_by_site_;
  double longest_plan_s_ = 0;
};

}  // namespace

Peacetime run_peacetime(const scenario::Scenario& scenario, const internet::Topology& topology,
                        double clean_weight) {
  Simulation simulation(scenario, topology, PolicyName::planner, {}, clean_weight);
  simulation.live_through_peacetime();
  return simulation.peacetime();
}

Outcome run_model(const scenario::Scenario& scenario, const internet::Topology& topology, PolicyName policy,
                  Aids aids, double clean_weight) {
  Simulation simulation(scenario, topology, policy, aids, clean_weight);
  simulation.live_through_peacetime();
  return simulation.run();
}

}  // namespace seawall::model

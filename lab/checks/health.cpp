#include "lab/checks/health.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace seawall::lab::checks {
namespace {

using history::Action;
using history::Node;
using history::NodeKind;

std::vector<Outage> pair_faults(const std::vector<history::Fault>& faults) {
  std::vector<Outage> outages;
  for (const history::Fault& fault : faults) {
    if (!fault.undone) {
      outages.push_back({&fault, {fault.at, kNever}});
      continue;
    }
    const auto done = std::ranges::find_if(outages, [&](const Outage& outage) {
      const auto terms = [](const history::Fault& of) {
        return std::tie(of.action, of.target, of.from, of.one_way, of.loss);
      };
      return outage.span.until == kNever && terms(*outage.fault) == terms(fault);
    });
    if (done != outages.end()) done->span.until = fault.at;
  }
  return outages;
}

/// Answers questions about single nodes and pairs. A fault at an origin is one at each of its gateways.
class Nodes {
 public:
  explicit Nodes(const Health& health) : health_(health) {}

  [[nodiscard]] Spans stopped(Node node) const {
    return during(
        [&](const Outage& outage) { return outage.stops_node() && names(outage.fault->target, node); });
  }

  [[nodiscard]] Spans cut(Node a, Node b) const {
    return during([&](const Outage& outage) { return separates(outage, a, b) || separates(outage, b, a); });
  }

  /// A cut between it and a site is the site's trouble, whichever of them the event names first.
  [[nodiscard]] Spans isolated(Node node) const {
    return during([&](const Outage& outage) {
      const history::Fault& fault = *outage.fault;
      const auto is_site = [](Node other) { return other.kind == NodeKind::site; };
      if (!outage.cuts_node_off() || is_site(fault.target)) return false;
      if (names(fault.target, node)) return fault.from.empty() || !std::ranges::all_of(fault.from, is_site);
      return std::ranges::any_of(fault.from, [&](Node other) { return names(other, node); });
    });
  }

  [[nodiscard]] Spans cut_from_all_sites(Node node, int sites) const {
    Spans cut_from_some;
    Spans reached;
    for (int index = 0; index < sites; ++index) {
      const Node site{NodeKind::site, index};
      cut_from_some |= cut(site, node);
      reached |= ~(cut(site, node) | stopped(site));
    }
    return cut_from_some & ~reached;
  }

  /// When connections may be lost with it: while it is cut off, and until word of its stopping has spread.
  /// One that was drained had the time to answer what it accepted.
  [[nodiscard]] Spans failing(Node gateway, Spans cut_off) const {
    for (const Outage& outage : health_.outages) {
      if (outage.stops_node() && outage.fault->action != Action::exit && names(outage.fault->target, gateway))
        cut_off.add({outage.span.from, outage.span.from + kResetDeadline});
    }
    return cut_off;
  }

  [[nodiscard]] Spans killed(Node node) const {
    return during([&](const Outage& outage) {
      const Action action = outage.fault->action;
      return outage.stops_node() && action != Action::pause && names(outage.fault->target, node);
    });
  }

  /// From when a gateway is taken out of the mesh until it has rejoined.
  [[nodiscard]] Spans removed(Node gateway) const {
    return during([&](const Outage& outage) {
             return outage.fault->action == Action::remove && names(outage.fault->target, gateway);
           })
        .extended(Health::kRejoin);
  }

  /// A site until the drain is undone, and any other node until its process has left, or while it is removed.
  [[nodiscard]] Spans draining(Node node) const {
    const Spans running = ~killed(node);
    Spans spans = removed(node);
    for (const Outage& outage : health_.outages) {
      if (outage.fault->action != Action::drain || !names(outage.fault->target, node)) continue;
      const Instant from = outage.span.from;
      spans.add({from, node.kind == NodeKind::site ? outage.span.until : running.first_outside(from)});
    }
    return spans;
  }

  /// A restarted node waits while `source_missing`, and then takes a while to catch up.
  [[nodiscard]] Spans catching_up(Node node, const Spans& source_missing) const {
    Spans spans;
    for (const Outage& outage : health_.outages) {
      if (!outage.stops_node() || outage.fault->action == Action::pause || !names(outage.fault->target, node))
        continue;
      Instant ready = outage.span.until;
      while (ready < kNever && source_missing.touches(ready, ready + Health::kRejoin)) {
        ready = source_missing.first_outside(std::max(ready, (~source_missing).first_outside(ready)));
      }
      spans.add({outage.span.until, ready + Health::kRejoin});
    }
    return spans;
  }

  template <class Matches>
  [[nodiscard]] Spans during(const Matches& matches) const {
    Spans spans;
    for (const Outage& outage : health_.outages) {
      if (matches(outage)) spans.add(outage.span);
    }
    return spans;
  }

 private:
  [[nodiscard]] bool names(Node target, Node node) const {
    return target == node || (target.kind == NodeKind::origin && node.kind == NodeKind::gateway &&
                              health_.origin_of_gateway[node.index] == target.index);
  }

  [[nodiscard]] bool separates(const Outage& outage, Node a, Node b) const {
    const std::vector<Node>& from = outage.fault->from;
    return outage.cuts_node_off() && names(outage.fault->target, a) &&
           (from.empty() || std::ranges::any_of(from, [&](Node other) { return names(other, b); }));
  }

  const Health& health_;
};

Spans majority_of(const std::vector<Spans>& troubled) {
  return ~Spans::at_least((troubled.size() + 1) / 2, troubled);
}

/// The rule log outlives the loss of a minority of its disks. After that it waits for an operator.
Spans log_is_intact(const Nodes& nodes, int controllers) {
  std::vector<Spans> without_disk(controllers);
  for (int index = 0; index < controllers; ++index) {
    const auto loses_it = [&](const Outage& outage) {
      return outage.fault->loses_disk && outage.fault->target == Node{NodeKind::controller, index};
    };
    without_disk[index] = nodes.during(loses_it).extended(Health::kRejoin);
  }
  Spans intact;
  intact.add({kAlways, majority_of(without_disk).first_outside(kAlways)});
  return intact;
}

/// TCP backs off while its packets are lost, so the harm outlasts the fault. A node that is cut off from
/// everyone concerns only its own connections.
Spans find_impaired_backhaul(const history::History& history, const Nodes& nodes) {
  const history::Setup& setup = history.all<history::Setup>().front();
  Spans impaired = nodes.during([](const Outage& outage) {
    const history::Fault& fault = *outage.fault;
    const auto carries_requests = [](Node node) { return node.kind != NodeKind::controller; };
    return carries_requests(fault.target) &&
           (fault.action == Action::degrade ||
            (fault.action == Action::partition && std::ranges::any_of(fault.from, carries_requests)));
  });
  if (setup.backhaul_loss > 0) impaired.add({kAlways, kNever});
  for (const history::SiteLoad& load : history.all<history::SiteLoad>()) {
    constexpr double kRoundingPackets = 1e-3;
    if (setup.backhaul_shared && load.flood_offered - load.flood_upstream - load.flood_due > kRoundingPackets)
      impaired.add({load.at - load.span, load.at});
  }
  return impaired.extended(kRefusalDeadline);
}

Spans announcing(const history::History& history, int site) {
  Spans spans;
  std::set<int> neighbours;
  Instant since;
  for (const history::Announcement& change : history.all<history::Announcement>()) {
    if (change.site != site) continue;
    if (change.announced) {
      if (neighbours.empty()) since = change.at;
      neighbours.insert(change.neighbour);
    } else if (neighbours.erase(change.neighbour) > 0 && neighbours.empty()) {
      spans.add({since, change.at});
    }
  }
  if (!neighbours.empty()) spans.add({since, kNever});
  return spans;
}

SiteHealth site_health(const history::History& history, const Health& health,
                       const std::vector<Spans>& controllers, int index) {
  const Nodes nodes(health);
  const Node site{NodeKind::site, index};
  const auto reachable_majority = [&](std::vector<Spans> troubled, NodeKind kind) {
    for (size_t other = 0; other < troubled.size(); ++other)
      troubled[other] |= nodes.cut(site, {kind, static_cast<int>(other)});
    return majority_of(troubled);
  };
  const Spans controller_quorum =
      reachable_majority(controllers, NodeKind::controller) & health.controller_quorum;
  const Spans quorum = controller_quorum | reachable_majority(health.gateway_troubled, NodeKind::gateway);

  SiteHealth result{.live = ~nodes.stopped(site), .announcing = announcing(history, index)};
  const Spans rejoining =
      nodes.catching_up(site, ~controller_quorum) | (~(result.live & quorum)).extended(Health::kRejoin);
  // A site that announces has said for itself that it is back.
  result.working =
      result.live & quorum & (~rejoining | (result.announcing & ~nodes.stopped(site).extended(3s)));
  for (const Span& drain : nodes.draining(site))  // which only the controllers can end
    result.drained.add({drain.from, (~health.controller_quorum).first_outside(drain.until)});
  return result;
}

}  // namespace

bool Outage::stops_node() const {
  return fault->action == Action::kill || fault->action == Action::power_off ||
         fault->action == Action::pause || fault->action == Action::crash || fault->action == Action::exit;
}

bool Outage::cuts_node_off() const {
  return fault->action == Action::partition || (fault->action == Action::degrade && fault->loss > 0.5);
}

Health::Health(const history::History& history) : outages(pair_faults(history.all<history::Fault>())) {
  const history::Setup& setup = history.all<history::Setup>().front();
  for (size_t origin = 0; origin < setup.origins.size(); ++origin) {
    origin_of_gateway.insert(origin_of_gateway.end(), setup.origins[origin].gateways, origin);
  }
  const Nodes nodes(*this);
  const auto troubled = [&](Node node) {
    return (nodes.stopped(node) | nodes.isolated(node)).extended(kRejoin);
  };

  std::vector<Spans> controllers;
  controllers.reserve(setup.controllers);
  for (int index = 0; index < setup.controllers; ++index)
    controllers.push_back(troubled({NodeKind::controller, index}));
  controller_quorum = majority_of(controllers) & log_is_intact(nodes, setup.controllers);

  std::vector<Spans> not_voting(setup.origins.size());
  for (int index = 0; std::cmp_less(index, origin_of_gateway.size()); ++index) {
    const Node gateway{NodeKind::gateway, index};
    gateway_troubled.push_back(troubled(gateway) | nodes.catching_up(gateway, ~controller_quorum));
    not_voting[origin_of_gateway[index]] |= gateway_troubled.back();
    const Spans cut_off = nodes.isolated(gateway) | nodes.cut_from_all_sites(gateway, setup.site_machines());
    gateways.push_back({~(gateway_troubled.back() | cut_off.extended(kRejoin) | nodes.removed(gateway)),
                        nodes.stopped(gateway) | cut_off, nodes.failing(gateway, cut_off),
                        nodes.draining(gateway), nodes.killed(gateway)});
  }
  gateway_majority = majority_of(gateway_troubled);

  // A restarted voter merges from the other origins before it votes again.
  for (int index = 0; std::cmp_less(index, origin_of_gateway.size()); ++index) {
    Spans others_down;
    for (int other = 0; std::cmp_less(other, origin_of_gateway.size()); ++other) {
      const Node node{NodeKind::gateway, other};
      if (origin_of_gateway[other] != origin_of_gateway[index])
        others_down |= nodes.stopped(node) | nodes.isolated(node);
    }
    not_voting[origin_of_gateway[index]] |= nodes.catching_up({NodeKind::gateway, index}, others_down);
  }
  ledger_majority = majority_of(not_voting);
  backhaul_impaired = find_impaired_backhaul(history, nodes);

  for (int site = 0; site < setup.site_machines(); ++site)
    sites.push_back(site_health(history, *this, controllers, site));
}

}  // namespace seawall::lab::checks

#include "rollout/progress.hpp"

namespace seawall::rollout {
namespace {

/// On top of the second of silence after which the mesh calls a peer unreachable.
constexpr Duration kSilence = 300ms;
/// A node that comes back out of service has no lease to protect. If it has not caught up by then, the stream
/// is too fast for it, and writers are slowed after all.
constexpr Duration kTimeToCatchUp = 5s;
/// A node that answers but takes nothing for this long is stuck, and is left behind for a while.
constexpr Duration kPatience = 10s;
/// So is one that takes this long over what it lacks, however often it starts anew or takes a little.
constexpr Duration kLongestDebt = 30s;
constexpr Duration kStuckExcuse = 60s;
/// For clocks that run at different rates.
constexpr Duration kClockSlack = 1s;

}  // namespace

bool Progress::Node::is_awaited(Instant now) const {
  return now < reachable_at + kSilence && now >= excused_until;
}

void Progress::set_members(const std::vector<NodeId>& sites, const std::vector<NodeId>& gateways,
                           Instant now) {
  std::map<NodeId, Node> nodes;
  for (const auto& [role, ids] : {std::pair(Role::site, &sites), std::pair(Role::gateway, &gateways)}) {
    for (const NodeId id : *ids) {
      const auto known = nodes_.find(id);
      const bool keeps = known != nodes_.end() && known->second.role == role;
      nodes[id] = keeps ? known->second
                        : Node{.role = role, .reachable_at = now, .advanced_at = now, .goal_set_at = now};
    }
  }
  nodes_ = std::move(nodes);
}

void Progress::handle_ask(NodeId from, const wire::Ask& ask, Instant now) {
  const bool is_standby = from != mesh::principal_of(from) && nodes_.contains(mesh::principal_of(from));
  if (is_standby && ask.in_service())
    standbys_.try_emplace(from, Node{.reachable_at = now, .advanced_at = now, .goal_set_at = now});
  auto& known = nodes_.contains(from) ? nodes_ : standbys_;
  const auto entry = known.find(from);
  if (entry == known.end()) return;
  Node& node = entry->second;
  if (node.run != ask.run()) {
    node.run = ask.run();
    node.holds = {};
    node.pages = 0;
    node.advanced_at = now;
    if (!ask.in_service()) node.excused_until = std::max(node.excused_until, now + kTimeToCatchUp);
  }
  if (Version{ask.holds()} > node.holds) {
    node.holds = {ask.holds()};
    node.advanced_at = now;
  }
  // Pages are no progress while a whole version waits for the filter.
  if (std::exchange(node.pages, ask.pages()) < ask.pages() && ask.holds() >= ask.received())
    node.advanced_at = now;
  node.on_disk = ask.has_on_disk() ? std::optional(Version{ask.on_disk()}) : std::nullopt;
  node.in_service = ask.in_service();
  node.knows_released = std::max(node.knows_released, Version{ask.released()});
  if (node.role == Role::site) node.capacity = {ask.room_for_rules(), ask.room_for_detailed_rules()};
}

void Progress::tick(const mesh::Mesh& mesh, Version staged, Version head, Instant now) {
  const Version usual = releasable(head, now);
  const auto review = [&](NodeId id, Node& node) {
    const mesh::Peer* peer = mesh.find_peer(id);
    if (peer != nullptr && peer->reachable) {
      if (now > node.reachable_at + kLease)
        node.excused_until = std::max(node.excused_until, now + kTimeToCatchUp);
      node.reachable_at = now;
    }
    node.has_standby = mesh.find_peer(mesh::standby_of(id)) != nullptr;
    if (node.holds >= head || !node.is_awaited(now)) node.advanced_at = now;
    if (node.holds >= node.goal || staged >= node.goal)
      std::tie(node.goal, node.goal_set_at) = std::pair(head, now);
    if (usual < node.goal) node.goal_set_at = now;  // most are as slow
    if (node.holds >= staged) node.excused_until = {};
    if (now > node.advanced_at + kPatience || now > node.goal_set_at + kLongestDebt)
      node.excused_until = now + kStuckExcuse;
  };
  for (auto& [id, node] : nodes_) review(id, node);
  for (auto& [id, standby] : standbys_) review(id, standby);
  std::erase_if(standbys_, [now](const auto& entry) { return now >= entry.second.reachable_at + kSilence; });
}

Version Progress::staged(Version head, Instant now) const {
  Version staged = head;
  for (const auto* known : {&nodes_, &standbys_}) {
    for (const auto& [id, node] : *known) {
      if (node.is_awaited(now)) staged = std::min(staged, node.holds);
    }
  }
  return staged;
}

Version Progress::releasable(Version staged, Instant now) const {
  Roster sites;
  for (const auto& [id, node] : nodes_) {
    if (node.role == Role::site && node.in_service && now < node.reachable_at + kSilence) sites.push_back(id);
  }
  const auto holds = [&](NodeId id) { return std::min(staged, nodes_.at(id).holds); };
  return sites.empty() ? staged : reached_by_half(sites, holds);
}

Version Progress::noted(Version released, Instant now) const {
  Roster gateways;
  for (const auto& [id, node] : nodes_) {
    if (node.role == Role::gateway && node.on_disk && node.is_awaited(now)) gateways.push_back(id);
  }
  const auto on_disk = [&](NodeId id) { return std::min(released, *nodes_.at(id).on_disk); };
  return gateways.empty() ? released : reached_by_majority(gateways, on_disk);
}

Version Progress::acknowledgeable(const Electorate& electorate, Version released, Version already,
                                  Instant now) {
  released = noted(released, now);
  const bool knows_sites =
      std::ranges::all_of(electorate.sites, [&](NodeId id) { return nodes_.contains(id); });
  Version everywhere = knows_sites ? released : already;
  for (const auto& [id, node] : nodes_) {
    if (node.role == Role::site) everywhere = std::min(everywhere, node.has_standby ? already : node.holds);
  }
  const auto known_to = [&](NodeId id) {
    const auto gateway = nodes_.find(id);
    return gateway == nodes_.end() ? Version{} : std::min(released, gateway->second.knows_released);
  };
  Version safe = std::max(already, everywhere);
  if (safe < electorate.since) {
    // With no previous roster, a site that lacks the new one can get a lease from the controllers alone.
    Version by_previous =
        electorate.previous.empty() ? released : reached_by_majority(electorate.previous, known_to);
    if (const Version by_half = reached_by_half(electorate.previous, known_to); by_half >= electorate.since) {
      if (std::exchange(bridged_roster_, electorate.since) != electorate.since)
        bridge_ends_ = now + kBridge + kClockSlack;
      if (now >= bridge_ends_) by_previous = by_half;
    }
    safe = std::max(safe, std::min(by_previous, Version{electorate.since.value - 1}));
    if (by_previous < electorate.since) return safe;
  }
  return std::max(safe, reached_by_majority(electorate.roster, known_to));
}

rules::Capacity Progress::capacity(rules::Capacity known, rules::Capacity configured) const {
  const auto settle = [&](std::uint32_t rules::Capacity::* field) {
    std::optional<std::uint32_t> reported;
    for (const auto& [id, node] : nodes_) {
      if (node.role != Role::site) continue;
      reported = std::min(node.capacity.*field, reported.value_or(configured.*field));
    }
    return std::min(configured.*field, std::max(known.*field, reported.value_or(0)));
  };
  return {settle(&rules::Capacity::rules), settle(&rules::Capacity::detailed_rules)};
}

}  // namespace seawall::rollout

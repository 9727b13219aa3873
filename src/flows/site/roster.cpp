#include "flows/site/roster.hpp"

#include <algorithm>

#include "config/renames.hpp"

namespace seawall::flows {
namespace {

/// Ten testimonies, so that a verdict holds through heavy loss.
constexpr Duration kTestimonyLife = 2s;
/// A site that wakes reaches nobody at first. It believes no testimony until it has missed the gateway for
/// this long while it ran, which is less than any witness waits.
constexpr Duration kListeningTime = 1500ms;
/// A gateway that wakes needs this long to find out which of its clients were reset meanwhile.
constexpr Duration kWakingTime = 1min;
/// Added to the round trip of a gateway that is not preferred, and twice if long packets do not reach it.
constexpr Duration kFurtherThanAny = 10s;

bool can_sign(const filter::CookieKeys& keys) {
  return keys.keys[keys.signing].is_set();
}

double as_share(float value) {
  return value > 0 ? std::min<double>(value, 1) : 0;
}

}  // namespace

const char* name_of(Fate fate) {
  constexpr std::array kNames = {"alive", "unknown", "dead", "ended", "handing_over"};
  return kNames[static_cast<size_t>(fate)];
}

void Roster::handle_session(const mesh::Peer& peer, Instant now) {
  if (peer.role != config::Role::gateway) return;
  entries_[peer.id] = {.run = peer.run, .missed = Silence(now, kRefreshPeriod, Duration::max() / 2)};
}

void Roster::handle(const mesh::Peer& from, const v1::GatewayMessage& message, Instant now) {
  if (from.role == config::Role::site) return;
  if (message.has_beacon() && from.role == config::Role::gateway) take_beacon(from, message.beacon(), now);
  if (message.testimony().is_outnumbered() && from.role == config::Role::controller) {
    outnumbered_[from.id] = now;
    return;  // what it says of gateways is for sites of 0.5.0
  }
  for (const std::uint32_t id : message.testimony().silent_gateways()) {
    if (config_.find_gateway(NodeId{id}) != nullptr) entries_[NodeId{id}].accusers[from.id] = now;
  }
}

void Roster::take_beacon(const mesh::Peer& from, const v1::GatewayMessage::Beacon& beacon, Instant now) {
  Entry& entry = entries_[from.id];
  if (entry.run != from.run || beacon.number() <= entry.beacon_number) return;
  entry.beacon_number = beacon.number();
  entry.beacon_position = beacon.position();
  entry.last_beacon = now;
  entry.room = Room{as_share(beacon.wanted()),
                    as_share(beacon.bearable()),
                    {beacon.closed_services().begin(), beacon.closed_services().end()},
                    beacon.takes_regulars(),
                    {beacon.filling_services().begin(), beacon.filling_services().end()}};
}

void Roster::refresh(Instant now) {
  std::erase_if(outnumbered_, [now](const auto& word) { return now - word.second > kTestimonyLife; });
  const size_t slots_before = slots_.size();
  slots_.clear();
  for (const config::Gateway* gateway : config_.gateway_slots()) {
    if (gateway == nullptr) {
      edge_.set_keys(slots_.size(), {}, {});
      slots_.emplace_back();
      continue;
    }
    Entry& entry = entries_[gateway->id];
    const bool is_reached = is_reachable(mesh_, gateway->id);
    if (is_reached) entry.accusers.clear();
    if (entry.missed) is_reached ? entry.missed->restart(now) : entry.missed->tick(now);
    const bool has_listened = !entry.missed || entry.missed->length(now) >= kListeningTime;
    entry.declared_dead = quorum_accuses(entry, now) && has_listened;
    give_keys(slots_.size(), gateway->id);
    slots_.push_back(gateway->id);
  }
  for (size_t slot = slots_.size(); slot < slots_before; ++slot) edge_.set_keys(slot, {}, {});
  count_gone_flows(now);
  for (const config::Service& service : config_.services) {
    std::optional<Doors> doors = doors_for(service);
    if (doors && edge_.flow_fullness() >= 1) doors = Doors{.refused_share = 1};
    for (const Endpoint& endpoint : service.endpoints()) edge_.set_doors(endpoint, doors);
  }
}

void Roster::count_gone_flows(Instant now) {
  std::erase_if(last_gone_, [now](const auto& entry) { return now - entry.second > kWakingTime; });
  size_t count = 0;
  for (const auto& [id, run] : directory_.runs()) {
    if (is_gone(fate(id))) last_gone_[id] = now;
    if (last_gone_.contains(id)) count += run.flows.size();
  }
  excess_gone_flows_ = edge_.set_gone_flows(count);
}

void Roster::give_keys(filter::GatewaySlot slot, NodeId gateway) {
  const RunId latest = entries_.at(gateway).run;
  std::vector<filter::CookieKeys> former;
  for (const RunId id : directory_.runs_of(gateway, latest)) former.push_back(directory_.find_run(id)->keys);
  std::ranges::reverse(former);
  const Directory::Run* present = directory_.find_run(latest);
  edge_.set_keys(slot, present != nullptr ? present->keys : filter::CookieKeys(), former);
}

bool Roster::quorum_accuses(Entry& entry, Instant now) const {
  std::erase_if(entry.accusers, [now](const auto& accuser) { return now - accuser.second > kTestimonyLife; });
  if (entry.accusers.empty()) return false;
  const size_t gateways = std::ranges::count_if(
      entry.accusers, [this](const auto& accuser) { return config_.find_gateway(accuser.first) != nullptr; });
  const size_t controllers = entry.accusers.size() - gateways;
  return 2 * gateways > config_.gateways().size() || 2 * controllers > config_.controllers.size();
}

std::optional<Doors> Roster::doors_for(const config::Service& service) const {
  std::multimap<Duration, std::vector<OpenGateway>> by_round_trip;
  const std::string former_name = config::name_before_rename(config_, service);
  const bool has_sound_path = std::ranges::any_of(slots_, [this](NodeId gateway) {
    return is_reachable(mesh_, gateway) && !edge_.loses_long_packets(gateway);
  });
  bool all_gone = true;
  for (const config::Origin& origin : config_.origins) {
    if (!origin.applications.contains(service.name)) continue;
    std::map<int, std::vector<OpenGateway>> by_rank;
    for (const config::Gateway& gateway : origin.gateways) {
      all_gone &= is_gone(fate_of_gateway(gateway.id));
      const auto slot = std::ranges::find(slots_, gateway.id);
      if (slot == slots_.end() || !is_usable(gateway.id)) continue;
      const bool is_preferred = preferred_.empty() || preferred_.contains(gateway.id);
      const Room& room = *entries_.at(gateway.id).room;
      const int rank =
          (is_preferred ? 0 : 1) + (has_sound_path && edge_.loses_long_packets(gateway.id) ? 2 : 0);
      by_rank[rank].push_back({static_cast<filter::GatewaySlot>(slot - slots_.begin()),
                               room.for_service({service.name, former_name}),
                               mesh_.find_peer(gateway.id)->round_trip + rank * kFurtherThanAny,
                               room.is_filling(service.name) || room.is_filling(former_name)});
    }
    for (auto& [rank, open] : by_rank) {
      const Duration round_trip = std::ranges::min(open, {}, &OpenGateway::round_trip).round_trip;
      by_round_trip.emplace(round_trip, std::move(open));
    }
  }
  // A site that is cut off refuses nobody: the client's next SYN may reach a better one.
  if (by_round_trip.empty() && !all_gone) return std::nullopt;
  std::vector<std::vector<OpenGateway>> origins;
  origins.reserve(by_round_trip.size());
  for (auto& [round_trip, open] : by_round_trip) origins.push_back(std::move(open));
  return share_out(origins);
}

std::optional<RunId> Roster::issuer(filter::Cookie cookie, const packet::Flow& flow,
                                    std::uint32_t client_isn) const {
  if (cookie.gateway() >= slots_.size()) return std::nullopt;
  for (const auto& [id, run] : directory_.runs()) {
    if (run.gateway == slots_[cookie.gateway()] && cookie.holds(run.keys, flow, client_isn)) return id;
  }
  return std::nullopt;
}

Fate Roster::fate(RunId run) const {
  const Directory::Run* known = directory_.find_run(run);
  if (known != nullptr && known->is_handing_over()) return Fate::handing_over;
  if (known == nullptr || known->ended) return Fate::ended;
  if (const mesh::Peer* peer = mesh_.find_peer(known->gateway); peer != nullptr && peer->reachable) {
    return peer->run == run ? Fate::alive : Fate::ended;
  }
  const auto entry = entries_.find(known->gateway);
  return entry != entries_.end() && entry->second.declared_dead ? Fate::dead : Fate::unknown;
}

Fate Roster::fate_of_gateway(NodeId gateway) const {
  const auto entry = entries_.find(gateway);
  if (entry == entries_.end()) return Fate::unknown;
  if (entry->second.run != RunId{}) return fate(entry->second.run);
  return entry->second.declared_dead ? Fate::dead : Fate::unknown;
}

bool Roster::knows_all_flows_of(Instant then) const {
  return std::ranges::all_of(config_.gateways(), [&](const config::Gateway* gateway) {
    const auto found = entries_.find(gateway->id);
    if (found == entries_.end()) return false;
    const Entry& entry = found->second;
    // That its last run has ended is not enough: it may have started another, unheard by us.
    if (!is_usable(gateway->id)) return entry.declared_dead;
    return entry.last_beacon > then && directory_.find_run(entry.run)->position >= entry.beacon_position;
  });
}

bool Roster::is_cut_off() const {
  if (2 * outnumbered_.size() > config_.controllers.size()) {
    const auto is_reached = [this](const auto* gateway) { return is_reachable(mesh_, gateway->id); };
    if (2 * std::ranges::count_if(config_.gateways(), is_reached) < std::ssize(config_.gateways()))
      return true;
  }
  bool any_may_live = false;
  for (const config::Gateway* gateway : config_.gateways()) {
    if (is_reachable(mesh_, gateway->id)) return false;
    const auto entry = entries_.find(gateway->id);
    any_may_live |= entry == entries_.end() || !entry->second.declared_dead;
  }
  return any_may_live;
}

bool Roster::is_usable(NodeId gateway) const {
  if (fate_of_gateway(gateway) != Fate::alive) return false;
  const Entry& entry = entries_.at(gateway);
  const Directory::Run& run = *directory_.find_run(entry.run);
  return entry.room && mesh_.find_peer(gateway)->packet_lanes > 0 && !run.awaited && can_sign(run.keys);
}

}  // namespace seawall::flows

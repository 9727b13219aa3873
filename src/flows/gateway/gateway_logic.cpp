#include "flows/gateway/gateway_logic.hpp"

#include <cmath>

#include "base/random.hpp"
#include "flows/directory/changes.hpp"
#include "flows/gateway/closed_flows.hpp"

namespace seawall::flows {
namespace {

constexpr Duration kBeaconPeriod = 500ms;
/// A relative change of room that is worth a beacon of its own.
constexpr double kNotableChange = 0.1;
/// Only a gateway that has just started can lack runs that a site or controller has. Later it takes no site's
/// word, since sites are the most exposed nodes and a false run would reset clients.
constexpr Duration kYouth = 5min;

bool differs_notably(double a, double b) {
  return std::abs(a - b) > kNotableChange * std::max(a, b);
}

}  // namespace

GatewayLogic::GatewayLogic(mesh::Mesh& mesh, const config::MeshConfig& config, const Path& logbook,
                           Instant now)
    : mesh_(mesh),
      config_(config),
      others_([this](const packet::Flow& flow, const Claim&, bool added) {
        if (added) shards_.contest(flow);
      }),
      subscriber_(mesh, config, others_),
      publisher_(mesh, others_),
      keys_(now),
      shards_(mesh, publisher_, others_),
      witness_(mesh, config),
      started_(now) {
  if (!logbook.empty()) logbook_.emplace(logbook, publisher_, others_, now);
  publisher_.set_keys(keys_.keys());
}

void GatewayLogic::inherit(RunId predecessor, std::string_view flows) {
  others_.forget([=](RunId id, const Directory::Run&) { return id == predecessor; }, SIZE_MAX);
  for (const Change& change : read_changes(flows)) publisher_.open(change.flow, change.cookie);
}

void GatewayLogic::handle_session(const mesh::Peer& peer, Instant now) {
  publisher_.handle_session(peer);
  subscriber_.handle_session(peer, now);
  if (peer.role == config::Role::site && !regulars_.empty())
    mesh_.send_message(peer.id, mesh::Topic::gateways, as_bytes(regulars_));
}

void GatewayLogic::handle_directory(const mesh::Peer& from, ByteView payload, Instant now) {
  const auto message = mesh::decode<v1::DirectoryMessage>(payload);
  if (!message) return;
  publisher_.handle(from, *message, now);
  if (from.role == config::Role::gateway || now - started_ < kYouth) subscriber_.handle(from, *message, now);
  // A site subscribes at the start of a session, and need not wait for the next round of beacons.
  if (message->has_subscribe() && from.role == config::Role::site)
    mesh_.send_datagram(from.id, mesh::Topic::gateways, as_bytes(beacon()));
}

void GatewayLogic::tick(Instant now) {
  if (keys_.tick(now, shards_.spent_count(keys_.keys().signing))) {
    publisher_.set_keys(keys_.keys());
    shards_.send_orders();
  }
  if (now - last_beacon_ >= kBeaconPeriod) send_beacons(now);
  shards_.make_room(ClosedFlows::excess(living_flows(), config_.filter.flows));
  publisher_.set_keepers(possible_keepers());
  shards_.publish();
  publisher_.tick(now);
  subscriber_.tick(now);
  witness_.tick();
}

// Those of other origins, which do not lose power with this one, in an order of its own.
std::vector<NodeId> GatewayLogic::possible_keepers() const {
  std::vector<NodeId> keepers;
  for (const config::Origin& origin : config_.origins) {
    if (std::ranges::count(origin.gateways, mesh_.self(), &config::Gateway::id) > 0) continue;
    for (const config::Gateway& gateway : origin.gateways) keepers.push_back(gateway.id);
  }
  std::ranges::sort(keepers, {}, [this](NodeId id) { return Random(mesh_.self().value ^ id.value)(); });
  return keepers;
}

// The flows of gateways that are gone have room of their own at the sites.
size_t GatewayLogic::living_flows() const {
  size_t count = publisher_.run().flows.size();
  for (const auto& [id, run] : others_.runs()) {
    if (!run.ended && is_reachable(mesh_, run.gateway)) count += run.flows.size();
  }
  return count;
}

void GatewayLogic::set_room(Room room, Instant now) {
  room_ = std::move(room);
  if (differs_notably(room_.wanted, published_room_.wanted) ||
      differs_notably(room_.bearable, published_room_.bearable) ||
      room_.takes_regulars != published_room_.takes_regulars ||
      room_.closed_services != published_room_.closed_services ||
      room_.filling_services != published_room_.filling_services) {
    send_beacons(now);
  }
}

void GatewayLogic::send_regulars(std::span<const Prefix> regulars) {
  v1::GatewayMessage message;
  auto& listed = *message.mutable_regulars();
  for (const Prefix& prefix : regulars) {
    listed.add_addresses(std::string(as_text(prefix.address().bytes())));
    listed.mutable_lengths()->push_back(static_cast<char>(prefix.length()));
  }
  regulars_ = message.SerializeAsString();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    if (site.reachable) mesh_.send_message(site.id, mesh::Topic::gateways, as_bytes(regulars_));
  }
}

std::string GatewayLogic::beacon() {
  v1::GatewayMessage message;
  auto& beacon = *message.mutable_beacon();
  beacon.set_number(++beacon_number_);
  beacon.set_position(publisher_.run().position);
  beacon.set_wanted(static_cast<float>(room_.wanted));
  beacon.set_bearable(static_cast<float>(room_.bearable));
  beacon.set_takes_regulars(room_.takes_regulars);
  beacon.mutable_closed_services()->Assign(room_.closed_services.begin(), room_.closed_services.end());
  beacon.mutable_filling_services()->Assign(room_.filling_services.begin(), room_.filling_services.end());
  return message.SerializeAsString();
}

void GatewayLogic::send_beacons(Instant now) {
  last_beacon_ = now;
  published_room_ = room_;
  publisher_.spread();  // a site that is behind a beacon's position resets no unknown client
  const std::string payload = beacon();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    mesh_.send_datagram(site.id, mesh::Topic::gateways, as_bytes(payload));
  }
}

}  // namespace seawall::flows

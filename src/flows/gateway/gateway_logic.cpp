#include "flows/gateway/gateway_logic.hpp"

#include <cmath>

namespace seawall::flows {
namespace {

constexpr Duration kBeaconPeriod = 500ms;
/// A change of room that is worth a beacon of its own.
constexpr double kNotableChange = 0.1;
/// Long enough to read and drop all that queued up in a pause.
constexpr Duration kDeafSpell = 200ms;
/// Only a gateway that has just started can lack runs that a site has. Later it takes no site's word, since
/// sites are the most exposed nodes and a false run would reset clients.
constexpr Duration kYouth = 5min;

bool differs_notably(double a, double b) {
  return std::abs(a - b) > kNotableChange || (a == 0) != (b == 0);
}

}  // namespace

GatewayLogic::GatewayLogic(mesh::Mesh& mesh, const config::MeshConfig& config, GatewayEnd::Handlers handlers,
                           const Path& logbook, Instant now)
    : mesh_(mesh),
      others_([this](const packet::Flow& flow, const Claim&, bool added) {
        if (added) connections_.contest(flow, last_awake_);
      }),
      subscriber_(mesh, config, others_),
      publisher_(mesh, others_),
      keys_(now),
      connections_(mesh, config, keys_, publisher_, std::move(handlers)),
      witness_(mesh, config),
      started_(now),
      last_awake_(now) {
  if (!logbook.empty()) logbook_.emplace(logbook, publisher_, others_, now);
  publisher_.set_keys(keys_.keys());
}

void GatewayLogic::handle_session(const mesh::Peer& peer, Instant now) {
  if (peer.role == config::Role::site) connections_.stalls().suspect(peer.id);
  publisher_.handle_session(peer);
  subscriber_.handle_session(peer, now);
}

void GatewayLogic::handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now) {
  if (topic == mesh::Topic::directory) {
    const auto message = mesh::decode<v1::DirectoryMessage>(payload);
    if (!message) return;
    publisher_.handle(from, *message, now);
    if (from.role == config::Role::gateway || (from.role == config::Role::site && now - started_ < kYouth))
      subscriber_.handle(from, *message, now);
    // A site subscribes at the start of a session, and need not wait for the next round of beacons.
    if (message->has_subscribe() && from.role == config::Role::site)
      mesh_.send_datagram(from.id, mesh::Topic::gateways, as_bytes(beacon()));
  } else if (topic == mesh::Topic::tunnel && from.role == config::Role::site) {
    const auto frame = parse_frame(payload);
    if (!frame) return;
    if (just_woke(now)) return connections_.handle_stale_frame(from.id, *frame, now);
    connections_.handle_frame(from.id, *frame, now);
  }
}

// After a pause long enough to be taken for death, the packets that waited are from clients who may since
// have been reset. Their requests must not run now. A client that was not reset is asked to send again.
bool GatewayLogic::just_woke(Instant now) {
  if (now - std::exchange(last_awake_, now) > Witness::kPatience) deaf_until_ = now + kDeafSpell;
  return now < deaf_until_;
}

void GatewayLogic::tick(Instant now) {
  just_woke(now);
  if (keys_.tick(now)) publisher_.set_keys(keys_.keys());
  if (now - last_beacon_ >= kBeaconPeriod) send_beacons(now);
  connections_.make_room(flows_elsewhere(), now);
  connections_.publish();
  publisher_.tick(now);
  subscriber_.tick(now);
  witness_.tick();
}

// Those of gateways that are gone have room of their own.
size_t GatewayLogic::flows_elsewhere() const {
  size_t count = 0;
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    const Directory::Run* run = others_.find_run(gateway.run);
    if (gateway.reachable && run != nullptr && !run->ended) count += run->flows.size();
  }
  return count;
}

void GatewayLogic::set_room(Room room, Instant now) {
  room_ = std::move(room);
  if (differs_notably(room_.wanted, published_room_.wanted) ||
      differs_notably(room_.bearable, published_room_.bearable) ||
      room_.closed_services != published_room_.closed_services) {
    send_beacons(now);
  }
}

std::string GatewayLogic::beacon() {
  v1::GatewayMessage message;
  auto& beacon = *message.mutable_beacon();
  beacon.set_number(++beacon_number_);
  beacon.set_position(publisher_.run().position);
  beacon.set_wanted(static_cast<float>(room_.wanted));
  beacon.set_bearable(static_cast<float>(room_.bearable));
  beacon.mutable_closed_services()->Assign(room_.closed_services.begin(), room_.closed_services.end());
  return message.SerializeAsString();
}

void GatewayLogic::send_beacons(Instant now) {
  last_beacon_ = now;
  published_room_ = room_;
  const std::string payload = beacon();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    mesh_.send_datagram(site.id, mesh::Topic::gateways, as_bytes(payload));
  }
}

}  // namespace seawall::flows

#include "flows/site/site_logic.hpp"

#include "flows/directory/changes.hpp"
#include "flows/directory/copies.hpp"
#include "flows/segments.hpp"
#include "mesh/capabilities.hpp"

namespace seawall::flows {
namespace {

/// How long a starting site waits for gateways that do not answer.
constexpr Duration kRollCall = 3s;
/// Of an update's changes. The filter's lines for more would not stay in the cache.
constexpr size_t kMostPrefetchedBytes = 16 << 10;

}  // namespace

SiteLogic::SiteLogic(mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge,
                     ArrivalHandler on_arrival, Instant now)
    : mesh_(mesh),
      config_(config),
      edge_(edge),
      on_arrival_(std::move(on_arrival)),
      flows_(mesh, config, edge, mesh.find_lane(mesh.self())->packet_lanes),
      subscriber_(mesh, config, flows_.directory()),
      flow_resetter_(mesh.self(), config, directory(), roster(), edge),
      roll_call_(now, kTickPeriod, Duration::max() / 2) {}

Forwarder& SiteLogic::add_forwarder(mesh::Mesh& lane, Forwarder::Send send) {
  return *forwarders_.emplace_back(std::make_unique<Forwarder>(lane, flows_, std::move(send)));
}

Forwarder::Counts SiteLogic::counts() const {
  Forwarder::Counts sum{.reset = orphans_reset_};
  for (const auto& forwarder : forwarders_) forwarder->add_counts_to(sum);
  return sum;
}

void SiteLogic::ask_for_replies() {
  tell_every_shard({Frame::Kind::summons});
}

void SiteLogic::tell_every_shard(const Frame& frame, std::uint64_t capability) {
  for (const mesh::Peer& gateway : mesh_.peers(config::Role::gateway)) {
    if ((gateway.capabilities & capability) != capability) continue;
    for (size_t shard = 0; shard < gateway.packet_lanes; ++shard)
      send_frame(mesh_, {gateway.id, mesh::packet_lane(shard)}, frame);
  }
}

void SiteLogic::handle_session(const mesh::Peer& peer, Instant now) {
  const auto lock = flows_.lock();
  subscriber_.handle_session(peer, now);
  flows_.roster().handle_session(peer, now);
}

void SiteLogic::handle(mesh::Topic topic, const mesh::Peer& from, ByteView payload, Instant now) {
  if (topic == mesh::Topic::directory) {
    const auto message = mesh::decode<v1::DirectoryMessage>(payload);
    if (message && from.role == config::Role::gateway) handle_directory(from, *message, now);
  } else if (const auto message = mesh::decode<v1::GatewayMessage>(payload)) {
    if (message->has_regulars() && from.role == config::Role::gateway)
      return regulars_.take(from.id, message->regulars(), now);
    const auto lock = flows_.lock();
    flows_.roster().handle(from, *message, now);
    if (message->has_beacon()) refresh(now);
  }
}

void SiteLogic::handle_directory(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now) {
  give_copy(mesh_, from.id, directory(), message, now);
  const Update& update = message.update();
  // The cache misses then overlap, and the forwarding threads do not wait for them.
  for (const Change& change :
       read_changes(std::string_view(update.changes()).substr(0, kMostPrefetchedBytes)))
    edge_.prefetch_flow(change.flow);
  const auto lock = flows_.lock();
  subscriber_.handle(from, message, now);
  if (update.has_keys() || update.ends_snapshot() || update.has_ended_ms_ago()) refresh(now);
}

void SiteLogic::tick(Instant now) {
  {
    const auto lock = flows_.lock();
    flows_.tick(now);
    subscriber_.tick(now);
    refresh(now);
  }
  if (now >= next_offer_) offer_copies(now);
  if (now >= next_dead_ends_) tell_dead_ends(now);
  regulars_.tick(now);
  flow_resetter_.tick(now);
  orphans_.tick(now);
  for (const auto& forwarder : forwarders_) {
    std::ranges::for_each(forwarder->take_arrivals(), std::ref(on_arrival_));
    for (const Forwarder::Stray& stray : forwarder->take_strays()) handle_stray(stray);
  }
}

void SiteLogic::handle_stray(const Forwarder::Stray& stray) {
  const packet::Flow flow = stray.headers.inbound_flow();
  if (!caught_up_ || !orphans_.recognise(stray.headers, stray.arrived)) return;
  if (const auto lock = flows_.lock(); flows_.contains(flow)) return;
  ++orphans_reset_;
  edge_.send(flow, reset_to_client(flow, stray.headers.acknowledgement), stray.link);
}

// A client that waits for its answer sends nothing, so its gateway would never learn of another way.
void SiteLogic::tell_dead_ends(Instant now) {
  next_dead_ends_ = now + 500ms;
  for (const Link link : edge_.dead_ends()) tell_every_shard({Frame::Kind::dead_end, link});
  for (const auto& [link, families] : edge_.exits()) {
    ExitBody body{families};
    body.prefixes = digest_of(config_.prefixes);
    tell_every_shard(
        {Frame::Kind::exit, link, ByteView(reinterpret_cast<const std::uint8_t*>(&body), sizeof body)},
        mesh::kKnowsExits);
  }
}

void SiteLogic::offer_copies(Instant now) {
  next_offer_ = now + kOfferPeriod;
  offer_to_gateways(mesh_, directory(), now);
}

void SiteLogic::refresh(Instant now) {
  flows_.refresh(now);
  if (caught_up_) return;
  roll_call_.tick(now);
  size_t usable = 0;
  size_t awaited = 0;
  for (const config::Gateway* gateway : config_.gateways()) {
    const Fate fate = roster().fate_of_gateway(gateway->id);
    if (roster().is_usable(gateway->id)) {
      ++usable;
    } else if (fate == Fate::alive || (fate == Fate::unknown && roll_call_.length(now) < kRollCall)) {
      ++awaited;
    }
  }
  caught_up_ = usable > 0 && awaited == 0;
}

}  // namespace seawall::flows

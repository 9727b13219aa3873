#include "gateway/supervisor/ticket_keys.hpp"

#include "proxy/tls/context.hpp"

namespace seawall::gateway {

using proxy::kTicketLifetime;

TicketKeys::TicketKeys(mesh::Mesh& mesh, const proxy::wire::Setup& setup) : mesh_(mesh) {
  publish(setup);
  mesh.on_session([this](const mesh::Peer& peer) { tell(peer); });
  mesh.on_receive(mesh::Topic::tickets, [this](const mesh::Peer& from, ByteView payload) {
    auto keys = mesh::decode<proxy::wire::TicketKeys>(payload);
    if (keys && from.role == config::Role::gateway) remember(from.id, std::move(*keys));
  });
}

void TicketKeys::publish(const proxy::wire::Setup& setup) {
  proxy::wire::TicketKeys own;
  for (const proxy::wire::Service& service : setup.services()) {
    if (service.ticket_key().empty()) continue;
    proxy::wire::TicketKeys::Key& key = *own.add_keys();
    key.set_service(service.name());
    key.set_secret(service.ticket_key());
  }
  remember(mesh_.self(), std::move(own));
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) tell(peer);
}

void TicketKeys::tell(const mesh::Peer& peer) {
  if (peer.role != config::Role::gateway) return;
  mesh_.send_message(peer.id, mesh::Topic::tickets,
                     as_bytes(held_[mesh_.self()].latest.keys.SerializeAsString()));
}

void TicketKeys::remember(mesh::NodeId gateway, proxy::wire::TicketKeys keys) {
  auto& [latest, former] = held_[gateway];
  if (keys.SerializeAsString() == latest.keys.SerializeAsString()) return;
  const Instant now = Clock::now();
  former = {std::move(latest.keys), std::min(latest.until, now + kTicketLifetime)};
  latest = {std::move(keys), now + kTicketKeyLifetime + kTicketLifetime};
}

proxy::wire::TicketKeys TicketKeys::usable(Instant now) {
  proxy::wire::TicketKeys all;
  for (auto& [gateway, generations] : held_) {
    for (Held* held : {&generations.latest, &generations.former}) {
      if (now >= held->until) *held = {};
      all.MergeFrom(held->keys);
    }
  }
  return all;
}

}  // namespace seawall::gateway

#include "gateway/supervisor/ticket_keys.hpp"

#include "proxy/tls/context.hpp"

namespace seawall::gateway {
namespace {

using handover::TicketKey;

/// For one service of one gateway, which may be reloading or crashing again and again.
constexpr int kMostKeys = 4;

Instant end_of(const TicketKey& key) {
  return Instant(key.seals_until_ns() * 1ns);
}

void set_end(TicketKey& key, Instant end) {
  key.set_seals_until_ns(end.time_since_epoch() / 1ns);
}

}  // namespace

TicketKeys::TicketKeys(mesh::Mesh& mesh, proxy::wire::Setup& setup, const handover::Header* predecessor)
    : mesh_(mesh) {
  if (predecessor != nullptr)
    held_.assign(predecessor->ticket_keys().begin(), predecessor->ticket_keys().end());
  take_up(setup);
  mesh.on_session([this](const mesh::Peer& peer) { tell(peer); });
  mesh.on_receive(mesh::Topic::tickets, [this](const mesh::Peer& from, ByteView payload) {
    const auto keys = mesh::decode<proxy::wire::TicketKeys>(payload);
    if (keys && from.role == config::Role::gateway) remember(from.id, *keys, Clock::now());
  });
}

void TicketKeys::take_up(proxy::wire::Setup& setup) {
  const Instant now = Clock::now();
  next_due_ = now + kTicketKeyLifetime;
  own_.Clear();
  for (proxy::wire::Service& service : *setup.mutable_services()) {
    if (service.ticket_key().empty()) continue;
    int count = 0;
    for (const TicketKey& key : held_) {
      if (key.gateway() != mesh_.self().value || key.service() != service.name()) continue;
      // The last place is left for when the present key falls due.
      if (++count < kMostKeys - 1 || now >= end_of(key)) continue;
      service.set_ticket_key(key.secret());
      next_due_ = std::min(next_due_, end_of(key));
    }
    proxy::wire::TicketKeys::Key& key = *own_.add_keys();
    key.set_service(service.name());
    key.set_secret(service.ticket_key());
  }
  remember(mesh_.self(), own_, now);
  for (const mesh::Peer& peer : mesh_.peers(config::Role::gateway)) tell(peer);
}

void TicketKeys::tell(const mesh::Peer& peer) {
  if (peer.role == config::Role::gateway)
    mesh_.send_message(peer.id, mesh::Topic::tickets, as_bytes(own_.SerializeAsString()));
}

void TicketKeys::remember(mesh::NodeId gateway, const proxy::wire::TicketKeys& present, Instant now) {
  using Key = proxy::wire::TicketKeys::Key;
  for (TicketKey& key : held_) {
    if (key.gateway() == gateway.value && std::ranges::count(present.keys(), key.secret(), &Key::secret) == 0)
      set_end(key, std::min(end_of(key), now));
  }
  for (const Key& key : present.keys()) {
    if (std::ranges::count(held_, key.secret(), &TicketKey::secret) > 0) continue;
    const auto is_forerunner = [&](const TicketKey& other) {
      return other.gateway() == gateway.value && other.service() == key.service();
    };
    if (std::ranges::count_if(held_, is_forerunner) >= kMostKeys)
      held_.erase(std::ranges::find_if(held_, is_forerunner));
    TicketKey& added = held_.emplace_back();
    added.set_gateway(gateway.value);
    added.set_service(key.service());
    added.set_secret(key.secret());
    set_end(added, now + kTicketKeyLifetime);
  }
}

proxy::wire::TicketKeys TicketKeys::usable(Instant now) {
  std::erase_if(held_, [now](const TicketKey& key) { return now >= end_of(key) + proxy::kTicketLifetime; });
  proxy::wire::TicketKeys all;
  for (const TicketKey& held : held_) {
    proxy::wire::TicketKeys::Key& key = *all.add_keys();
    key.set_service(held.service());
    key.set_secret(held.secret());
  }
  return all;
}

void TicketKeys::bequeath(handover::Header& legacy) const {
  legacy.mutable_ticket_keys()->Assign(held_.begin(), held_.end());
}

}  // namespace seawall::gateway

#include "gateway/supervisor/revocation_lists.hpp"

#include <spdlog/spdlog.h>

#include "proxy/keys/digests.hpp"
#include "proxy/tls/certificates.hpp"

namespace seawall::gateway {

using config::Role;

RevocationLists::RevocationLists(node::Node& node, const LoadedSetup& loaded, std::function<void()> on_change)
    : node_(node), on_change_(std::move(on_change)), reader_(node.loop(), 1) {
  take_up(loaded);
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == Role::gateway) send(peer.id, own_);
  });
  node.mesh().on_receive(mesh::Topic::client_crls, [this](const mesh::Peer& from, ByteView payload) {
    const auto message = mesh::decode<wire::RevocationLists>(payload);
    if (message && from.role == Role::gateway) hear(from.id, *message);
  });
}

void RevocationLists::take_up(const LoadedSetup& loaded) {
  Digests digests;
  for (const auto& [service, pem] : loaded.revocation_lists)
    pems_[digests[service] = proxy::digest_of(pem)] = pem;
  *own_.mutable_own()->mutable_digests() = {digests.begin(), digests.end()};
  said_[node_.self().id] = std::move(digests);
  review();
  for (const mesh::Peer& peer : node_.mesh().peers(Role::gateway)) send(peer.id, own_);
}

proxy::wire::Setup RevocationLists::added_to(proxy::wire::Setup setup) const {
  for (proxy::wire::Service& service : *setup.mutable_services()) {
    for (const auto& [name, digest] : foreign_) {
      // In front, since a file may end in anything.
      if (name == service.name() && !service.client_ca().empty())
        service.mutable_client_ca()->insert(0, pems_.at(digest));
    }
  }
  return setup;
}

void RevocationLists::hear(config::NodeId from, const wire::RevocationLists& message) {
  if (message.has_pem()) return take_pem(message.pem());
  wire::RevocationLists reply;
  if (const auto found = pems_.find(message.wanted()); found != pems_.end()) {
    reply.set_pem(found->second);
    return send(from, reply);
  }
  if (!message.has_own()) return;
  said_[from] = {message.own().digests().begin(), message.own().digests().end()};
  for (const auto& [service, digest] : said_[from]) {
    reply.set_wanted(digest);
    if (!pems_.contains(digest)) send(from, reply);
  }
  if (review()) on_change_();
}

// A shard must get nothing that it cannot read, and no authority.
void RevocationLists::take_pem(std::string pem) {
  reader_.run(
      [pem = std::move(pem)] { return proxy::revocation_lists_in(pem, "another gateway's client_ca"); },
      [this](Outcome<std::string> read) {
        if (!read.value) return spdlog::error("{}", read.error);
        pems_[proxy::digest_of(*read.value)] = *read.value;
        if (review()) on_change_();
      });
}

void RevocationLists::send(config::NodeId to, const wire::RevocationLists& message) {
  if (message.ByteSizeLong() > mesh::kMaxMessageBytes)
    return spdlog::error("the revocation lists of a client_ca are too long to send to other gateways");
  node_.mesh().send_message(to, mesh::Topic::client_crls, as_bytes(message.SerializeAsString()));
}

bool RevocationLists::review() {
  const auto has_left = [this](const auto& entry) {
    return node_.config().find_gateway(entry.first) == nullptr;
  };
  std::erase_if(said_, has_left);
  std::erase_if(in_force_, has_left);
  const auto is_here = [this](const auto& entry) { return pems_.contains(entry.second); };
  std::set<std::string> needed;
  std::set<Digests::value_type> foreign;
  for (const auto& [gateway, digests] : said_) {
    if (std::ranges::all_of(digests, is_here)) in_force_[gateway] = digests;
    for (const auto& [service, digest] : digests) needed.insert(digest);
    for (const auto& [service, digest] : in_force_[gateway]) needed.insert(digest);
    foreign.insert(in_force_[gateway].begin(), in_force_[gateway].end());
  }
  for (const auto& own : said_[node_.self().id]) foreign.erase(own);
  std::erase_if(pems_, [&](const auto& entry) { return !needed.contains(entry.first); });
  return std::exchange(foreign_, foreign) != foreign;
}

}  // namespace seawall::gateway

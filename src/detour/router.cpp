#include "detour/router.hpp"

namespace seawall::detour {
namespace {

/// After the second of silence that makes a peer unreachable. A broken path has its relay by then, and a
/// client still hears within 2 s.
constexpr Duration kPatience = 500ms;

/// More than a round trip's worth at the mesh's top speed.
constexpr size_t kCongestedBytes = size_t{16} << 20;
/// A backlog must never end the session, which also carries claims.
constexpr size_t kMostBacklogBytes = size_t{128} << 20;

wire::Parcel notice_of_break(const Link& link, bool for_host) {
  wire::Parcel parcel;
  parcel.set_gateway(link.gateway);
  parcel.set_home_worker(link.home_worker);
  parcel.set_for_host(for_host);
  parcel.set_broken(true);
  return parcel;
}

}  // namespace

Router::Router(mesh::Mesh& mesh, Handlers handlers) : mesh_(mesh), handlers_(std::move(handlers)) {
  mesh.on_receive(mesh::Topic::detours, std::bind_front(&Router::receive, this));
  mesh.on_session([this](const mesh::Peer& peer) {
    for (auto& [link, route] : routes_) {
      if (link.gateway == peer.id.value) break_here(link, route);
    }
  });
}

size_t Router::backlog(const Link& link) const {
  return mesh_.backlog_bytes({link.gateway}, mesh::Topic::detours);
}

void Router::send(WorkerId from, wire::Parcel parcel) {
  if (parcel.for_host()) parcel.set_home_worker(from);
  const Link link{parcel.gateway(), parcel.home_worker(), !parcel.for_host()};
  if (link.is_host && !routes_.contains(link)) return;  // its home has died
  Route& route = routes_.try_emplace(link, Route{from}).first->second;
  route.may_have_pipes = true;
  if (backlog(link) > kMostBacklogBytes) {
    break_here(link, route);
    return break_there(link);
  }
  parcel.clear_gateway();
  counters_.sent_bytes += parcel.frames().size();
  mesh_.send_message({link.gateway}, mesh::Topic::detours, as_bytes(parcel.SerializeAsString()));
}

void Router::receive(const mesh::Peer& from, ByteView payload) {
  auto parcel = mesh::decode<wire::Parcel>(payload);
  if (from.role != config::Role::gateway || !parcel) return;
  parcel->set_gateway(from.id.value);
  counters_.received_bytes += parcel->frames().size();
  const Link link{from.id.value, parcel->home_worker(), parcel->for_host()};
  auto route = routes_.find(link);
  if (route == routes_.end()) {
    if (parcel->broken()) return;
    const auto worker = link.is_host ? handlers_.choose_host() : std::nullopt;
    if (!worker) return break_there(link);
    route = routes_.emplace(link, Route{*worker}).first;
  }
  const WorkerId worker = route->second.worker;
  route->second.may_have_pipes = true;
  if (parcel->broken() && link.is_host) routes_.erase(route);
  handlers_.deliver(worker, std::move(*parcel));
}

void Router::on_death(WorkerId worker) {
  std::erase_if(routes_, [&](const auto& entry) {
    if (entry.second.worker == worker) break_there(entry.first);
    return entry.second.worker == worker;
  });
}

void Router::tick(Instant now) {
  for (auto& [link, route] : routes_) {
    const mesh::Peer* peer = mesh_.find_peer({link.gateway});
    if (peer != nullptr && peer->reachable) {
      route.unreachable_since.reset();
    } else if (!route.unreachable_since) {
      route.unreachable_since = now;
    } else if (now - *route.unreachable_since >= kPatience) {
      break_here(link, route);
    }
  }
}

void Router::break_here(const Link& link, Route& route) {
  if (std::exchange(route.may_have_pipes, false))
    handlers_.deliver(route.worker, notice_of_break(link, link.is_host));
}

void Router::break_there(const Link& link) {
  const wire::Parcel notice = notice_of_break({.home_worker = link.home_worker}, !link.is_host);
  mesh_.send_message({link.gateway}, mesh::Topic::detours, as_bytes(notice.SerializeAsString()));
}

std::optional<Duration> Router::reach(mesh::NodeId gateway) const {
  const mesh::Peer* peer = mesh_.find_peer(gateway);
  if (peer == nullptr || !peer->reachable || backlog({gateway.value}) > kCongestedBytes) return std::nullopt;
  return peer->round_trip;
}

bool Router::is_congested() const {
  return std::ranges::any_of(routes_, [this](const auto& entry) {
    const auto& [link, route] = entry;
    return link.is_host && !route.unreachable_since && backlog(link) > kCongestedBytes;
  });
}

}  // namespace seawall::detour

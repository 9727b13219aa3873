#include "detour/router.hpp"

namespace seawall::detour {
namespace {

/// After the second of silence that makes a peer unreachable. A broken path has its relay by then, and a
/// client still hears within 2 s.
constexpr Duration kPatience = 500ms;
/// The same in all, for one shard that acknowledges nothing.
constexpr Duration kPatienceWithAShard = 1s + kPatience;

/// More than a round trip's worth at the mesh's top speed.
constexpr size_t kCongestedBytes = size_t{16} << 20;
/// A backlog must never end the session, which also carries claims.
constexpr size_t kMostBacklogBytes = size_t{128} << 20;

wire::Parcel notice_of_break(std::uint64_t peer, bool for_host) {
  wire::Parcel parcel;
  parcel.set_peer(peer);
  parcel.set_for_host(for_host);
  parcel.set_broken(true);
  return parcel;
}

/// Begins the silence or lets it go on, and returns its length.
Duration prolong(std::optional<Silence>& silence, Instant now) {
  if (!silence) silence.emplace(now, Router::kTickPeriod);
  silence->tick(now);
  return silence->length(now);
}

}  // namespace

using mesh::Address;

Router::Router(mesh::Mesh& mesh, size_t spread, std::function<void(const wire::Parcel&)> deliver)
    : mesh_(mesh), spread_(spread), deliver_(std::move(deliver)) {
  mesh.on_receive(mesh::Topic::detours, std::bind_front(&Router::receive, this));
  mesh.on_lane([this](const mesh::Peer& peer) {
    for (auto& [link, route] : routes_) {
      if (link.peer == peer.address().number()) break_here(link, route);
    }
  });
}

size_t Router::backlog(std::uint64_t peer) const {
  return mesh_.backlog_bytes(Address::from_number(peer), mesh::Topic::detours);
}

void Router::send(wire::Parcel parcel) {
  const Link link{parcel.peer(), !parcel.for_host()};
  Route& route = routes_[link];
  route.may_have_pipes = true;
  if (backlog(link.peer) > kMostBacklogBytes) {
    break_here(link, route);
    return break_there(link);
  }
  parcel.clear_peer();
  counters_.sent_bytes += parcel.frames().size();
  note_progress(link.peer);
  mesh_.send_message(Address::from_number(link.peer), mesh::Topic::detours,
                     as_bytes(parcel.SerializeAsString()));
  progress_[link.peer].backlog = backlog(link.peer);
}

void Router::note_progress(std::uint64_t peer) {
  Progress& progress = progress_[peer];
  const size_t left = backlog(peer);
  if (left < progress.backlog || left == 0) progress = {};
  progress.backlog = left;
}

Duration Router::stuck_for(std::uint64_t peer) const {
  const auto found = progress_.find(peer);
  return found == progress_.end() || backlog(peer) < found->second.backlog ? Duration()
                                                                           : found->second.stuck_for;
}

void Router::receive(const mesh::Peer& from, ByteView payload) {
  auto parcel = mesh::decode<wire::Parcel>(payload);
  if (from.role != config::Role::gateway || !parcel) return;
  parcel->set_peer(from.address().number());
  counters_.received_bytes += parcel->frames().size();
  routes_[{parcel->peer(), parcel->for_host()}].may_have_pipes = true;
  deliver_(*parcel);
}

void Router::tick(Instant now) {
  for (auto& [peer, progress] : progress_) {
    note_progress(peer);
    if (progress.backlog == 0) continue;
    progress.stuck_for = prolong(progress.stuck, now);
  }
  for (auto& [link, route] : routes_) {
    if (route.may_have_pipes && stuck_for(link.peer) >= kPatienceWithAShard) {
      break_here(link, route);
      break_there(link);
    }
    const mesh::Peer* peer = mesh_.find_lane(Address::from_number(link.peer));
    if (peer != nullptr && peer->reachable) {
      route.unreachable.reset();
    } else if (prolong(route.unreachable, now) >= kPatience) {
      break_here(link, route);
    }
  }
}

void Router::break_here(const Link& link, Route& route) {
  if (std::exchange(route.may_have_pipes, false)) deliver_(notice_of_break(link.peer, link.is_host));
}

void Router::break_there(const Link& link) {
  mesh_.send_message(Address::from_number(link.peer), mesh::Topic::detours,
                     as_bytes(notice_of_break(0, !link.is_host).SerializeAsString()));
}

std::optional<Router::Host> Router::reach(mesh::NodeId gateway) const {
  const mesh::Peer* peer = mesh_.find_peer(gateway);
  if (peer == nullptr || !peer->reachable) return std::nullopt;
  const size_t shards = peer->packet_lanes;
  const Duration round_trip = peer->round_trip;
  for (size_t step = 0; step < shards; ++step) {
    const Address host{gateway, mesh::packet_lane((spread_ + step) % shards)};
    if (mesh_.find_lane(host) != nullptr && backlog(host.number()) <= kCongestedBytes &&
        stuck_for(host.number()) < round_trip + kPatience / 2)
      return Host{host.number(), round_trip};
  }
  return std::nullopt;
}

bool Router::has_backlog() const {
  return std::ranges::any_of(routes_, [this](const auto& entry) {
    const mesh::Peer* peer = mesh_.find_lane(Address::from_number(entry.first.peer));
    return peer != nullptr && peer->reachable && backlog(entry.first.peer) > 0;
  });
}

bool Router::is_congested() const {
  return std::ranges::any_of(routes_, [this](const auto& entry) {
    const auto& [link, route] = entry;
    return link.is_host && !route.unreachable && backlog(link.peer) > kCongestedBytes;
  });
}

}  // namespace seawall::detour

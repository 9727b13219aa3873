#include "flows/directory/publisher.hpp"

#include "flows/directory/changes.hpp"
#include "flows/directory/copies.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// Snapshots take turns above this, so that sixty sites starting together do not queue sixty copies.
constexpr size_t kMostBacklogBytes = size_t{64} << 20;
constexpr size_t kMostRequestsOfOnePeer = 64;
/// A keeper with more has yet to get its snapshot, or has fallen silent.
constexpr size_t kMostKeepersBacklogBytes = size_t{32} << 10;

}  // namespace

void Publisher::open(const packet::Flow& flow, std::uint32_t cookie) {
  own_.flows.set(flow, cookie);
  append_change(pending_, true, flow, cookie);
}

void Publisher::close(const packet::Flow& flow, std::uint32_t cookie) {
  if (own_.flows.erase(flow, cookie)) append_change(pending_, false, flow, cookie);
}

void Publisher::flush() {
  if (!pending_.empty()) publish(choose_keeper());
}

void Publisher::spread() {
  if (!owes_spread()) return;
  spread_position_ = own_.position;
  v1::DirectoryMessage message;
  *message.mutable_update() = make_update(std::exchange(unspread_, {}));
  broadcast(message, keeper_);
}

std::optional<NodeId> Publisher::choose_keeper() const {
  if (own_.ended) return std::nullopt;
  const auto found = std::ranges::find_if(candidates_, [this](NodeId id) {
    return subscribers_.contains(id) && is_reachable(mesh_, id) &&
           mesh_.backlog_bytes(id, mesh::Topic::directory) < kMostKeepersBacklogBytes;
  });
  return found == candidates_.end() ? std::nullopt : std::optional(*found);
}

Update Publisher::make_update(std::string changes) const {
  Update update = describe_run(id(), own_, own_.ended.value_or(Instant()));
  update.set_changes(std::move(changes));
  return update;
}

void Publisher::retire(Instant now, bool has_successor) {
  spread();
  own_.is_bequeathed = has_successor;
  own_.ended = now;
  publish(std::nullopt);
}

void Publisher::set_keys(const filter::CookieKeys& keys) {
  own_.keys = keys;
  publish(std::nullopt, true);
}

void Publisher::publish(std::optional<NodeId> keeper, bool with_keys) {
  if (keeper != keeper_) spread();
  keeper_ = keeper;
  ++own_.position;
  v1::DirectoryMessage message;
  Update& update = *message.mutable_update() = make_update(std::exchange(pending_, {}));
  if (with_keys) add_keys(update, own_.keys);
  if (keeper) {
    unspread_ += update.changes();
    send_update(mesh_, *keeper, update);
  } else {
    spread_position_ = own_.position;
    broadcast(message);
  }
  if (on_update_) on_update_(update);
}

void Publisher::handle_session(const mesh::Peer& peer) {
  subscribers_.erase(peer.id);
  std::erase_if(requests_, [&](const Request& request) { return request.from == peer.id; });
}

void Publisher::handle(const mesh::Peer& from, const v1::DirectoryMessage& message, Instant now) {
  if (!message.has_subscribe()) return;
  if (std::cmp_greater(std::ranges::count(requests_, from.id, &Request::from), kMostRequestsOfOnePeer))
    return;
  requests_.push_back({from.id, message});
  serve_requests(now);
}

void Publisher::tick(Instant now) {
  std::erase_if(subscribers_, [&](NodeId id) { return mesh_.find_peer(id) == nullptr; });
  serve_requests(now);
  if (now < next_offer_) return;
  next_offer_ = now + kOfferPeriod;
  if (const auto message = make_offer(mesh_, others_, now); message.has_offer()) broadcast(message);
}

void Publisher::serve_requests(Instant now) {
  while (!requests_.empty()) {
    size_t backlog = 0;
    for (const NodeId id : subscribers_) {
      if (is_reachable(mesh_, id)) backlog += mesh_.backlog_bytes(id, mesh::Topic::directory);
    }
    if (backlog > kMostBacklogBytes) return;
    serve(requests_.front(), now);
    requests_.pop_front();
  }
}

void Publisher::serve(const Request& request, Instant now) {
  if (request.message.subscribe().run() == id().value) {
    flush();
    spread();
    send_snapshot(mesh_, request.from, id(), own_, now);
    subscribers_.insert(request.from);
  } else {
    give_copy(mesh_, request.from, others_, request.message, now);
  }
}

void Publisher::broadcast(const v1::DirectoryMessage& message, std::optional<NodeId> but) {
  const std::string payload = message.SerializeAsString();
  for (const NodeId id : subscribers_) {
    if (id != but) mesh_.send_message(id, mesh::Topic::directory, as_bytes(payload));
  }
}

}  // namespace seawall::flows

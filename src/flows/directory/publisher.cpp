#include "flows/directory/publisher.hpp"

#include "flows/directory/changes.hpp"
#include "flows/directory/copies.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// Snapshots take turns above this, so that sixty sites starting together do not queue sixty copies.
constexpr size_t kMostBacklogBytes = size_t{64} << 20;
constexpr size_t kMostRequestsOfOnePeer = 64;

}  // namespace

void Publisher::open(const packet::Flow& flow, std::uint32_t cookie) {
  own_.flows.set(flow, cookie);
  append_change(pending_, true, flow, cookie);
}

void Publisher::close(const packet::Flow& flow, std::uint32_t cookie) {
  if (own_.flows.erase(flow, cookie)) append_change(pending_, false, flow, cookie);
}

void Publisher::flush() {
  if (!pending_.empty()) publish(false);
}

void Publisher::retire(Instant now, bool has_successor) {
  own_.is_bequeathed = has_successor;
  own_.ended = now;
  publish(false);
}

void Publisher::set_keys(const filter::CookieKeys& keys) {
  own_.keys = keys;
  publish(true);
}

void Publisher::publish(bool with_keys) {
  ++own_.position;
  v1::DirectoryMessage message;
  Update& update = *message.mutable_update() = describe_run(id(), own_, own_.ended.value_or(Instant()));
  update.set_changes(std::exchange(pending_, {}));
  if (with_keys) add_keys(update, own_.keys);
  broadcast(message);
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
  requests_.push_back({from.id, RunId{message.subscribe().run()}});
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
  if (request.run == mesh_.run()) {
    flush();
    send_snapshot(mesh_, request.from, id(), own_, now);
    subscribers_.insert(request.from);
  } else if (const Directory::Run* run = others_.find_run(request.run)) {
    send_snapshot(mesh_, request.from, request.run, *run, now);
  }
}

void Publisher::broadcast(const v1::DirectoryMessage& message) {
  const std::string payload = message.SerializeAsString();
  for (const NodeId id : subscribers_) mesh_.send_message(id, mesh::Topic::directory, as_bytes(payload));
}

}  // namespace seawall::flows

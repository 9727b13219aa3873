#include "node/api_relay.hpp"

#include "node/api_relay.pb.h"

namespace seawall::node {
namespace {

constexpr Duration kPatience = 2s;
/// How long a renewal lasts beyond its own round trip.
constexpr Duration kRenewalLifetime = 1500ms;
constexpr Duration kLongestRoundTrip = 5s;
/// A caller that can be heard never gives up, though the operator behind it does.
constexpr Duration kLongestHold = 10s;

http::Response out_of_reach() {
  return http::Response::error(503, "the node that must answer is out of reach");
}

/// The session also carries the node's real work, and would end if too much waited in it.
bool is_crowded(const mesh::Mesh& mesh, config::NodeId node, std::string_view body) {
  return !body.empty() && mesh.backlog_bytes(node, mesh::Topic::api) > http::kMaxBodyBytes;
}

http::Response crowded() {
  return http::Response::error(429,
                               "large calls fill the way to the node that must answer; try again shortly");
}

http::Request to_request(wire::Call& call) {
  http::Request request{.method = call.method(),
                        .path = call.path(),
                        .body = std::move(*call.mutable_body()),
                        .user = call.user(),
                        .may_write = call.may_write()};
  for (int i = 0; i + 1 < call.query_size(); i += 2) request.query[call.query(i)] = call.query(i + 1);
  return request;
}

}  // namespace

ApiRelay::ApiRelay(Loop& loop, mesh::Mesh& mesh, CallQueue& calls)
    : mesh_(mesh),
      calls_(calls),
      next_id_(mesh.run().value),
      ticker_(loop, 100ms, [this](Instant now) { tick(now); }) {
  mesh.on_receive(mesh::Topic::api, std::bind_front(&ApiRelay::receive, this));
  mesh.on_session([this](const mesh::Peer& peer) {
    abandon_calls_if([&](const Pending& call) { return call.node == peer.id; });
    std::erase_if(held_, [&](const auto& call) { return call.first.first == peer.id; });
  });
}

void ApiRelay::tick(Instant now) {
  abandon_calls_if([&](const Pending& call) {
    const mesh::Peer* peer = mesh_.find_peer(call.node);
    return now > call.renewed_until &&
           (peer == nullptr || (!peer->reachable && now - peer->last_heard > kPatience));
  });
  std::erase_if(held_, [&](const auto& call) {
    const auto& [key, held] = call;
    if (mesh_.find_peer(key.first) == nullptr) return true;
    if (now - held.since < kLongestHold) return false;
    send_answer(key, http::Response::error(
                         503, "the link to the node that must answer is too slow; nothing was changed"));
    return true;
  });
  for (const auto& [key, held] : held_) ask_for_renewal(key, now);
}

void ApiRelay::call(config::NodeId node, const http::Request& request, http::Respond respond) {
  if (node == mesh_.self()) return calls_.dispatch(request, respond);
  if (mesh_.find_peer(node) == nullptr) return respond(out_of_reach());
  if (is_crowded(mesh_, node, request.body)) return respond(crowded());
  wire::Envelope envelope;
  envelope.set_id(next_id_++);
  wire::Call& call = *envelope.mutable_call();
  call.set_method(request.method);
  call.set_path(request.path);
  for (const auto& [name, value] : request.query) {
    call.add_query(name);
    call.add_query(value);
  }
  call.set_body(request.body);
  call.set_user(request.user);
  call.set_may_write(request.may_write);
  call.set_needs_renewal(request.method != "GET");
  pending_.emplace(envelope.id(), Pending{node, std::move(respond)});
  mesh_.send_message(node, mesh::Topic::api, as_bytes(envelope.SerializeAsString()));
}

void ApiRelay::run(CallKey key, const http::Request& request) {
  calls_.dispatch(request, [this, is_read = request.method == "GET", key](http::Response response) {
    if (is_read && is_crowded(mesh_, key.first, response.body)) response = crowded();
    if (response.body.size() > http::kMaxBodyBytes) {
      response = http::Response::error(413, "the answer is too large; ask for less");
    }
    send_answer(key, std::move(response));
  });
}

void ApiRelay::send_answer(CallKey key, http::Response response) {
  wire::Envelope reply;
  reply.set_id(key.second);
  reply.mutable_answer()->set_status(response.status);
  reply.mutable_answer()->set_content_type(response.content_type);
  reply.mutable_answer()->set_body(std::move(response.body));
  mesh_.send_message(key.first, mesh::Topic::api, as_bytes(reply.SerializeAsString()));
}

void ApiRelay::ask_for_renewal(CallKey key, Instant now) {
  wire::Renewal renewal;
  renewal.set_asked_ns(now.time_since_epoch() / 1ns);
  send_renewal(key, renewal);
}

void ApiRelay::handle_renewal(CallKey key, wire::Renewal renewal) {
  if (renewal.verdict() == wire::Renewal::ASKED) {
    const auto pending = pending_.find(key.second);
    const bool is_wanted = pending != pending_.end() && pending->second.node == key.first;
    renewal.set_verdict(is_wanted ? wire::Renewal::WANTED : wire::Renewal::ABANDONED);
    if (is_wanted) {
      const mesh::Peer* peer = mesh_.find_peer(key.first);
      const Duration lifetime =
          kRenewalLifetime + std::min(peer == nullptr ? Duration{} : peer->round_trip, kLongestRoundTrip);
      renewal.set_lifetime_ns(lifetime / 1ns);
      pending->second.renewed_until = std::max(pending->second.renewed_until, Clock::now() + lifetime);
    }
    return send_renewal(key, renewal);
  }
  const bool is_wanted = renewal.verdict() == wire::Renewal::WANTED;
  if (is_wanted && Instant(renewal.asked_ns() * 1ns) + renewal.lifetime_ns() * 1ns < Clock::now()) return;
  if (const auto call = held_.extract(key); call && is_wanted) run(key, call.mapped().request);
}

void ApiRelay::send_renewal(CallKey key, const wire::Renewal& renewal) {
  wire::Envelope envelope;
  envelope.set_id(key.second);
  *envelope.mutable_renewal() = renewal;
  mesh_.send_datagram(key.first, mesh::Topic::api, as_bytes(envelope.SerializeAsString()));
}

void ApiRelay::receive(const mesh::Peer& from, ByteView payload) {
  auto envelope = mesh::decode<wire::Envelope>(payload);
  if (!envelope) return;
  const CallKey key{from.id, envelope->id()};
  if (envelope->has_call() && from.role == config::Role::controller) {
    http::Request request = to_request(*envelope->mutable_call());
    if (!envelope->call().needs_renewal()) return run(key, request);
    held_.emplace(key, Held{std::move(request), Clock::now()});
    ask_for_renewal(key, Clock::now());
  }
  if (envelope->has_renewal()) handle_renewal(key, envelope->renewal());
  const auto pending = pending_.find(envelope->id());
  if (envelope->has_answer() && pending != pending_.end() && pending->second.node == from.id) {
    wire::Answer& answer = *envelope->mutable_answer();
    // A site is not trusted to put a page or a script before the operator's browser.
    const bool is_plain =
        answer.content_type() == "application/json" || from.role == config::Role::controller;
    pending_.extract(pending).mapped().respond(
        {.status = static_cast<int>(std::clamp(answer.status(), 200U, 599U)),
         .content_type = is_plain ? answer.content_type() : "text/plain",
         .body = std::move(*answer.mutable_body())});
  }
}

void ApiRelay::abandon_calls_if(const std::function<bool(const Pending&)>& is_lost) {
  for (auto call = pending_.begin(); call != pending_.end();) {
    if (is_lost(call->second)) {
      pending_.extract(call++).mapped().respond(out_of_reach());
    } else {
      ++call;
    }
  }
}

}  // namespace seawall::node

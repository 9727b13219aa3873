#include "node/api_relay.hpp"

#include "node/api_relay.pb.h"

namespace seawall::node {
namespace {

constexpr Duration kPatience = 2s;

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

ApiRelay::ApiRelay(Loop& loop, mesh::Mesh& mesh, const http::Router& router)
    : mesh_(mesh), router_(router), next_id_(mesh.run().value), ticker_(loop, 500ms, [this](Instant now) {
        abandon_calls_if([&](config::NodeId node) {
          const mesh::Peer* peer = mesh_.find_peer(node);
          return peer == nullptr || (!peer->reachable && now - peer->last_heard > kPatience);
        });
      }) {
  mesh.on_receive(mesh::Topic::api, std::bind_front(&ApiRelay::receive, this));
  mesh.on_session([this](const mesh::Peer& peer) {
    abandon_calls_if([&](config::NodeId node) { return node == peer.id; });
  });
}

void ApiRelay::call(config::NodeId node, const http::Request& request, http::Respond respond) {
  if (node == mesh_.self()) return router_.dispatch(request, respond);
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
  pending_.emplace(envelope.id(), Pending{node, std::move(respond)});
  mesh_.send_message(node, mesh::Topic::api, as_bytes(envelope.SerializeAsString()));
}

void ApiRelay::receive(const mesh::Peer& from, ByteView payload) {
  auto envelope = mesh::decode<wire::Envelope>(payload);
  if (!envelope) return;
  if (envelope->has_call() && from.role == config::Role::controller) {
    const bool is_read = envelope->call().method() == "GET";
    router_.dispatch(to_request(*envelope->mutable_call()),
                     [this, is_read, caller = from.id, id = envelope->id()](http::Response response) {
                       if (is_read && is_crowded(mesh_, caller, response.body)) response = crowded();
                       if (response.body.size() > http::kMaxBodyBytes) {
                         response = http::Response::error(413, "the answer is too large; ask for less");
                       }
                       wire::Envelope reply;
                       reply.set_id(id);
                       reply.mutable_answer()->set_status(response.status);
                       reply.mutable_answer()->set_content_type(response.content_type);
                       reply.mutable_answer()->set_body(std::move(response.body));
                       mesh_.send_message(caller, mesh::Topic::api, as_bytes(reply.SerializeAsString()));
                     });
  }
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

void ApiRelay::abandon_calls_if(const std::function<bool(config::NodeId)>& is_lost) {
  for (auto call = pending_.begin(); call != pending_.end();) {
    if (is_lost(call->second.node)) {
      pending_.extract(call++).mapped().respond(out_of_reach());
    } else {
      ++call;
    }
  }
}

}  // namespace seawall::node

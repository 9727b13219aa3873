// Carries API calls through the mesh, so that an operator needs a way to the controllers alone.
//
// A call may lie in a stream or a socket long after its caller has given up, and the operator has gone on to
// the next command. So a node asks whether a write is still wanted, and runs it only on a prompt answer.
#pragma once

#include "base/loop.hpp"
#include "http/api.hpp"
#include "mesh/mesh.hpp"
#include "node/call_queue.hpp"

namespace seawall::node {
namespace wire {
class Renewal;
}

class ApiRelay {
 public:
  ApiRelay(Loop& loop, mesh::Mesh& mesh, CallQueue& calls);

  /// Answers 503 if the node is, or becomes, out of reach.
  void call(config::NodeId node, const http::Request& request, http::Respond respond);

 private:
  struct Pending {
    config::NodeId node;
    http::Respond respond;
    Instant renewed_until;  ///< The node may begin it until then.
  };

  struct Held {
    http::Request request;
    Instant since;
  };

  /// By its caller, and the id that it gave it.
  using CallKey = std::pair<config::NodeId, std::uint64_t>;

  void run(CallKey key, const http::Request& request);
  void send_answer(CallKey key, http::Response response);
  void ask_for_renewal(CallKey key, Instant now);
  void handle_renewal(CallKey key, wire::Renewal renewal);
  void send_renewal(CallKey key, const wire::Renewal& renewal);
  void tick(Instant now);
  void receive(const mesh::Peer& from, ByteView payload);
  void abandon_calls_if(const std::function<bool(const Pending&)>& is_lost);

  mesh::Mesh& mesh_;
  CallQueue& calls_;
  std::map<std::uint64_t, Pending> pending_;
  std::map<CallKey, Held> held_;
  std::uint64_t next_id_;
  Ticker ticker_;
};

}  // namespace seawall::node

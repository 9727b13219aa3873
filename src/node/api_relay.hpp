// Carries API calls through the mesh, so that an operator needs a way to the controllers alone.
#pragma once

#include "base/loop.hpp"
#include "http/api.hpp"
#include "mesh/mesh.hpp"

namespace seawall::node {

class ApiRelay {
 public:
  ApiRelay(Loop& loop, mesh::Mesh& mesh, const http::Router& router);

  /// Answers 503 if the node is, or becomes, out of reach.
  void call(config::NodeId node, const http::Request& request, http::Respond respond);

 private:
  struct Pending {
    config::NodeId node;
    http::Respond respond;
  };

  void receive(const mesh::Peer& from, ByteView payload);
  void abandon_calls_if(const std::function<bool(config::NodeId)>& is_lost);

  mesh::Mesh& mesh_;
  const http::Router& router_;
  std::map<std::uint64_t, Pending> pending_;
  std::uint64_t next_id_;
  Ticker ticker_;
};

}  // namespace seawall::node

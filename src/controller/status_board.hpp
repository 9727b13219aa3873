// Keeps what each node last said of itself, and serves it as GET /v1/status. It works without a quorum.
#pragma once

#include "attacks/controller_end.hpp"
#include "node/node.hpp"
#include "store/store.hpp"

namespace seawall::controller {

class StatusBoard {
 public:
  StatusBoard(node::Node& node, const store::Store& store, attacks::ControllerEnd& attacks);

 private:
  struct Report {
    http::Json status;
    Instant at;
  };

  void receive(const mesh::Peer& from, ByteView payload);
  [[nodiscard]] bool is_up(config::NodeId id) const;
  [[nodiscard]] http::Json describe(const config::Member& member) const;
  [[nodiscard]] http::Json describe_mesh() const;

  node::Node& node_;
  const store::Store& store_;
  attacks::ControllerEnd& attacks_;
  std::map<config::NodeId, Report> reports_;
};

}  // namespace seawall::controller

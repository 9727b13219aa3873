// Resets the clients of the shard that had this one's place. Their sockets died with it, but their flows are
// still in the directory, so their packets come here.
//
// Nobody knows any more at which number a client would accept a reset, so each is probed. An ACK gives the
// number. A reset shows that the client has let go, and then the flow leaves the directory.
#pragma once

#include <absl/container/btree_map.h>

#include "flows/gateway/reply_router.hpp"
#include "flows/shard/flow_reporter.hpp"

namespace seawall::flows {

class OrphanResetter {
 public:
  OrphanResetter(const mesh::Mesh& mesh, ReplyRouter& router, FlowReporter& reporter)
      : mesh_(mesh), router_(router), reporter_(reporter) {}

  void add(const packet::Flow& flow, std::uint32_t cookie, Instant now);
  /// Returns whether the frame was an orphan's, and so is dealt with.
  bool handle_frame(mesh::NodeId sender, const Frame& frame);
  /// For ports that another connection may have, which a reset from here would end.
  void forget(const packet::Flow& flow);
  void tick(Instant now);

  [[nodiscard]] size_t size() const { return orphans_.size(); }

 private:
  struct Orphan {
    std::uint32_t cookie = 0;
    int probes = 0;
  };

  const mesh::Mesh& mesh_;
  ReplyRouter& router_;
  FlowReporter& reporter_;
  absl::flat_hash_map<packet::Flow, Orphan> orphans_;
  absl::btree_multimap<Instant, packet::Flow> due_;
};

}  // namespace seawall::flows

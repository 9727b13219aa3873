// Streams an archive to its subscribers, each at its own pace. The leader has one, and so has every gateway.
#pragma once

#include <map>

#include "rollout/archive.hpp"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

class Feed {
 public:
  Feed(mesh::Mesh& mesh, Archive& archive, store::Term leader_term = {})
      : mesh_(mesh), archive_(archive), leader_term_(leader_term) {}

  void handle_ask(NodeId from, const wire::Ask& ask);
  /// What was sent on the old session may be lost. The stream starts again with the next Ask.
  void handle_session(NodeId peer) { cursors_.erase(peer); }
  /// Call after an append, and at every tick.
  void pump();

 private:
  struct Cursor {
    Version sent;
    DeltaPtr sending;
    size_t next_page = 0;
    std::uint64_t fresh_start = 0;  ///< The last that was asked for.
    bool awaits_snapshot = false;   ///< Of `sent` or later.
    bool repeats = false;           ///< That snapshot is on its way, whatever a late Ask says.
  };

  void pump(NodeId to, Cursor& cursor);
  size_t send_page(NodeId to, Cursor& cursor);

  mesh::Mesh& mesh_;
  Archive& archive_;
  store::Term leader_term_;
  std::map<NodeId, Cursor> cursors_;
};

}  // namespace seawall::rollout

// The supervisor's end of the tunnels. No client's packet passes it: see shard_end.hpp. It makes the cookie
// keys, and tells every site of the gateway's room and of its shards' connections.
#pragma once

#include <memory>

#include "base/loop.hpp"
#include "base/unique_fd.hpp"
#include "config/mesh_config.hpp"
#include "flows/room.hpp"
#include "http/api.hpp"
#include "mesh/mesh.hpp"
#include "node/metrics.hpp"

namespace seawall::flows {

class GatewayEnd {
 public:
  /// `config` must outlive this. There is no room until set_room(). With a `state` directory, clients are
  /// reset even after every node has restarted at once.
  GatewayEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, const Path& state = {});
  ~GatewayEnd();

  /// For each start of a shard, once its predecessor has ended.
  UniqueFd spent_cookies(size_t shard);

  /// Cheap, so call it as often as the answer may have changed.
  void set_room(Room room);
  /// Tells the sites whom Room::takes_regulars is for.
  void send_regulars(std::span<const Prefix> regulars);

  /// Tells the sites that this run is over, so that they reset its remaining clients without waiting.
  void retire();
  /// Tells them instead to wait for the next run. Returns what that must give to inherit().
  std::string bequeath();
  /// Before the loop runs. The shards reset those of these flows that they do not resume.
  void inherit(mesh::RunId predecessor, std::string_view flows);

  /// Both are sums over the shards.
  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::flows

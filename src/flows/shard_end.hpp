// A shard's end of the tunnels. It turns handshakes that sites have checked into TCP connections, and
// carries their packets both ways. Sites pick the shard by a hash of the flow.
//
// Those that need the kernel have sockets and a TUN device in a private network namespace, so nothing that
// the kernel says can leave except through a site.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "base/tagged.hpp"
#include "base/unique_fd.hpp"
#include "config/mesh_config.hpp"
#include "flows/tcp/connection.hpp"
#include "mesh/mesh.hpp"

namespace seawall::flows {

namespace parked {
class Flow;
}

/// Names one connection for the length of a shard's process. They rise.
using FlowId = Tagged<struct FlowIdTag, std::uint64_t>;

/// A client that has finished its handshake.
struct Caller {
  Endpoint client;
  size_t service = 0;   ///< An index into MeshConfig::services.
  config::NodeId site;  ///< The site that carried the handshake.
};

struct Connection {
  FlowId id;
  Caller caller;
  std::unique_ptr<TcpConnection> tcp;  ///< Give it a user before returning.
};

class ShardEnd {
 public:
  struct Handlers {
    /// Asked once for each handshake, before any byte is acknowledged. On false the client gets a reset.
    std::function<bool(const Caller&)> admit;
    /// Follows each admission at once.
    std::function<void(Connection)> accept;
    /// These connections' site has gone. Until then, their clients' silence may be none of their doing.
    std::function<void(std::vector<std::uint64_t> flows, Instant until)> on_stranded = [](auto&&...) {};
  };

  /// Only this needs CAP_SYS_ADMIN and CAP_NET_ADMIN. `mesh` is a packet lane, `config` must outlive this,
  /// and `spent_cookies` comes from the GatewayEnd. Up to `max_sockets` connections may hold a descriptor.
  ShardEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, UniqueFd spent_cookies,
           size_t max_sockets, Handlers handlers);
  ~ShardEnd();

  /// Call once for each connection, after it has been closed. What it has yet to send is delivered.
  void release(FlowId id);

  /// False while it is worth waiting for that connection's bytes to arrive.
  [[nodiscard]] bool can_park(FlowId id) const;
  /// Lets go of it without a word to its client, for resume() in the next process. Read all of it first.
  [[nodiscard]] bool park(FlowId id, parked::Flow& state);
  /// Before the loop runs. Nothing if that service has another endpoint.
  std::optional<Connection> resume(const parked::Flow& state, size_t service);
  /// Whether some client may yet need something sent again.
  [[nodiscard]] bool awaits_acknowledgement() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::flows

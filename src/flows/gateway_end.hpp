// The gateway's end of the tunnels. It turns handshakes that sites have checked into ordinary kernel sockets,
// tells every site about them, and carries their packets both ways.
//
// The sockets and their TUN device live in a private network namespace, so nothing that the kernel says can
// leave except through a site. A socket works in any thread or process that it is passed to.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/loop.hpp"
#include "base/tagged.hpp"
#include "base/unique_fd.hpp"
#include "config/mesh_config.hpp"
#include "flows/room.hpp"
#include "http/api.hpp"
#include "mesh/mesh.hpp"
#include "node/metrics.hpp"

namespace seawall::flows {

/// Names one connection for the length of a gateway's run.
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
  UniqueFd socket;  ///< Established and non-blocking, with TCP_NODELAY.
};

class GatewayEnd {
 public:
  struct Handlers {
    /// Asked once for each handshake, before any byte is acknowledged. On false the client gets a reset.
    std::function<bool(const Caller&)> admit;
    /// Follows each admission at once, unless the kernel has no socket to give.
    std::function<void(Connection)> accept;
  };

  /// Needs CAP_SYS_ADMIN and CAP_NET_ADMIN. `config` must outlive this. There is no room until set_room().
  /// With a `state` directory, clients are reset even after every node has restarted at once.
  GatewayEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, Handlers handlers,
             const Path& state = {});
  ~GatewayEnd();

  /// Cheap, so call it as often as the answer may have changed.
  void set_room(Room room);

  /// Call once for each connection, after its socket has been closed. To reset the client, close the socket
  /// with SO_LINGER at zero. What the kernel still has to send is delivered.
  void release(FlowId id);

  /// Tells the sites that this run is over, so that they reset its remaining clients without waiting.
  void retire();

  [[nodiscard]] http::Json status() const;
  void collect(node::Metrics& metrics) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace seawall::flows

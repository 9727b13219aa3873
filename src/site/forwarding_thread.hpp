// One thread that carries clients' packets: from its queue of the filter into its lane of the mesh, and from
// that lane back out. It costs nothing while no packet comes.
#pragma once

#include <thread>

#include "flows/site_end.hpp"
#include "mesh/udp_lane.hpp"
#include "node/node.hpp"
#include "site/reply_sender.hpp"

namespace seawall::site {

class ForwardingThread {
 public:
  /// An exception in the thread is thrown again from the node's loop.
  ForwardingThread(node::Node& node, size_t index, filter::Dataplane& dataplane, flows::SiteEnd& tunnels,
                   SharedRouters& routers, std::vector<ReplySender::Neighbour> neighbours);
  ~ForwardingThread();

  [[nodiscard]] bool has_third_party(flows::Link link) const { return replies_.has_third_party(link); }

  // Each is done on the thread, later.

  void update(std::vector<ReplySender::Neighbour> neighbours);
  void send(ByteView ip, flows::Link link);
  void reset_recent(mesh::RunId run);

 private:
  std::unique_ptr<Loop> loop_;
  mesh::UdpLane lane_;
  ReplySender replies_;
  flows::Forwarder& forwarder_;
  Timer syn_ack_timer_;
  std::unique_ptr<ReadWatch> queue_;
  std::uint64_t frames_ = 0;
  std::jthread thread_;
};

}  // namespace seawall::site

// The BGP routers of all the sites' neighbours, on real TCP sessions. They run on a thread of their own, so
// that nothing else the lab does can delay a keepalive or the hold timer.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "base/network_namespace.hpp"
#include "lab/world/layout.hpp"
#include "lab/world/neighbours/bgp_session.hpp"
#include "lab/world/neighbours/ecmp.hpp"

namespace seawall::lab::world {

class BgpSpeakers {
 public:
  /// Called on the speakers' thread whenever what a neighbour holds from a machine has changed.
  using Handler = std::function<void(CableIndex cable, const Adjacency& adjacency, Instant at)>;

  /// Listens in `routers`, which has every neighbour's address. The layout must outlive this.
  BgpSpeakers(const Layout& layout, const NetworkNamespace& routers, Handler on_change);

  /// Stands for BFD: the machine at this cable has just died, and its session ends a second from now.
  void miss_bfd(CableIndex cable);

 private:
  struct Peer {
    UniqueFd socket;
    BgpSession session;
  };

  void run(const std::stop_token& stop);
  void end_silent_sessions();
  void add_peer(UniqueFd socket);
  /// Returns whether the connection goes on.
  bool serve(CableIndex cable, Peer& peer, bool readable);
  void hold(CableIndex cable, const Adjacency& adjacency);

  const Layout& layout_;
  Handler on_change_;
  UniqueFd listener_;
  std::map<CableIndex, Peer> peers_;
  std::vector<Adjacency> held_;
  std::mutex mutex_;
  std::multimap<Instant, CableIndex> bfd_expiries_;
  std::jthread thread_;
};

}  // namespace seawall::lab::world

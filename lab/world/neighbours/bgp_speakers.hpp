// The BGP routers of all the sites' neighbours, on real TCP sessions. They run on a thread of their own, so
// that nothing else the lab does can delay a keepalive or the hold timer.
#pragma once

#include <map>
#include <thread>

#include "base/network_namespace.hpp"
#include "lab/internet/policy.hpp"
#include "lab/world/layout.hpp"
#include "lab/world/neighbours/bgp_session.hpp"

namespace seawall::lab::world {

class BgpSpeakers {
 public:
  /// Called on the speakers' thread whenever what a neighbour holds from its site has changed.
  using Handler = std::function<void(LinkIndex link, internet::Announcement announcement, Instant at)>;

  /// Listens in `routers`, which has every neighbour's address. The layout must outlive this.
  BgpSpeakers(const Layout& layout, const NetworkNamespace& routers, Handler on_change);

 private:
  struct Peer {
    UniqueFd socket;
    BgpSession session;
  };

  void run(const std::stop_token& stop);
  void add_peer(UniqueFd socket);
  /// Returns whether the connection goes on.
  bool serve(LinkIndex link, Peer& peer, bool readable);
  void hold(LinkIndex link, internet::Announcement announcement);

  const Layout& layout_;
  Handler on_change_;
  UniqueFd listener_;
  std::map<LinkIndex, Peer> peers_;
  std::vector<internet::Announcement> held_;
  std::jthread thread_;
};

}  // namespace seawall::lab::world

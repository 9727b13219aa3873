// Where each network's packets go once routes have settled.
//
// A network prefers a customer's route to a peer's and a peer's to a provider's, then the shorter path, then
// the nearest exit. It passes only its customers' routes on to peers and providers. Those rules never form a
// cycle, so one pass over the routers in the right order gives the result.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "lab/internet/damper.hpp"
#include "lab/internet/topology.hpp"

namespace seawall::internet {

/// How many times a link's announcement is prepended; nothing if it is withdrawn.
using Announcement = std::optional<int>;

inline PathId path_of(Announcement announcement) {
  return announcement ? *announcement + 1 : kNoPath;
}

struct Route {
  LinkIndex link = kNoLink;
  /// For clients that flip: the next best way, to another site. The same as `link` if there is none.
  LinkIndex alternate = kNoLink;

  bool operator==(const Route&) const = default;
};

class Policy {
 public:
  /// What a router may hear: a link's announcement, or the choice of an earlier router.
  struct Offer {
    std::uint32_t from = 0;  ///< A link, or the count of links plus a router's index.
    std::uint8_t rank = 0;  ///< 0 from a customer, 1 from a peer, 2 from a provider, 3 from a spare provider.
    std::uint8_t hops = 1;
    std::optional<std::uint32_t> damper;  ///< Counts up through the offers that distant networks damp.
  };

  struct Router {
    std::vector<Offer> offers;  ///< The nearest exit first.
    bool ignores_length = false;
    NetworkIndex network = 0;
  };

  /// Is told what an offer with a damper holds, and says whether the router may use it.
  using Admits = std::function<bool(std::uint32_t damper, PathId path)>;

  Policy(const Topology& topology, std::uint64_t seed);

  /// Takes an announcement for each link, and gives a route for each network.
  [[nodiscard]] std::vector<Route> settle(const std::vector<Announcement>& announcements,
                                          const Admits& admits = {}) const;

  [[nodiscard]] const std::vector<Router>& routers() const { return routers_; }
  [[nodiscard]] size_t damper_count() const { return damper_count_; }
  /// What to put in Offer::from to name the router that the network's own traffic follows.
  [[nodiscard]] std::uint32_t home_of(NetworkIndex network) const { return homes_[network]; }

 private:
  class Builder;

  std::vector<SiteIndex> link_sites_;
  std::vector<bool> strips_prepends_;  // By link.
  std::uint32_t damper_count_ = 0;
  std::vector<Router> routers_;
  std::vector<std::uint32_t> homes_;
};

}  // namespace seawall::internet

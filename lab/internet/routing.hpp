// Routes over time. Each network follows a change after its own delay, and until then sends to the old link,
// dead or alive. A neighbour that damps ignores a link whose announcement has changed too often. A distant
// transit that damps does the same with another network's AS path, whichever site it leads to.
#pragma once

#include <queue>
#include <vector>

#include "base/random.hpp"
#include "lab/internet/policy.hpp"

namespace seawall::internet {

struct Move {
  NetworkIndex network = 0;
  Route from;
  Route to;
};

/// Not thread-safe. Times are seconds from any origin, and never go back. Every link starts withdrawn.
class Routing {
 public:
  /// The topology must outlive this.
  Routing(const Topology& topology, std::uint64_t seed);

  /// What the neighbour has just heard on that link. Repeats are harmless.
  void announce(LinkIndex link, Announcement announcement, double now_s);

  /// Brings routes up to date. Call it every 100 ms or so: what was announced since the last call travels as
  /// one change.
  std::vector<Move> advance(double now_s);

  /// Puts every network on its settled route at once and forgives all flaps, as if the present announcements
  /// had stood for hours.
  std::vector<Move> settle_now();

  /// Makes networks that hold `share` of the weight prefer another site, from the next advance() on.
  /// Returns them, for unshift().
  std::vector<NetworkIndex> shift(double share, const std::vector<double>& weight_by_network);
  void unshift(const std::vector<NetworkIndex>& networks);

  [[nodiscard]] Route route(NetworkIndex network) const { return routes_[network]; }
  [[nodiscard]] const std::vector<Route>& routes() const { return routes_; }
  [[nodiscard]] const std::vector<Announcement>& announcements() const { return announced_; }
  [[nodiscard]] const Policy& policy() const { return policy_; }
  /// How many networks have ever been sent another way because a route was suppressed.
  [[nodiscard]] size_t damped_networks() const;

 private:
  struct Arrival {
    double at_s = 0;
    std::uint64_t change = 0;
    NetworkIndex network = 0;
    Route route;

    bool operator<(const Arrival& other) const {
      return std::pair(at_s, change) > std::pair(other.at_s, other.change);
    }
  };

  /// The announcements, less those that the neighbour suppresses.
  [[nodiscard]] std::vector<Announcement> heard() const;
  void tell_distant_dampers(double now_s);
  void send_change(double now_s);
  [[nodiscard]] std::vector<Route> settled_routes();
  [[nodiscard]] LinkIndex other_site_for(NetworkIndex network) const;
  void follow(NetworkIndex network, Route route, std::vector<Move>& moves);

  const Topology& topology_;
  Policy policy_;
  Random random_;
  std::vector<Announcement> announced_;
  std::vector<Damper> link_dampers_;
  std::vector<Damper> distant_dampers_;
  std::optional<double> distant_news_at_s_;
  std::vector<LinkIndex> shifted_to_;
  std::vector<NetworkIndex> just_shifted_;
  std::vector<Route> routes_;
  std::vector<Route> targets_;
  std::vector<bool> damped_;
  std::priority_queue<Arrival> arrivals_;
  std::vector<std::uint64_t> followed_;  // By network: the newest change that has reached it.
  std::uint64_t changes_ = 0;
  bool stale_ = false;
};

}  // namespace seawall::internet

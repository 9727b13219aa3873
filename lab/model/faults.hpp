// A scenario's events, as far as they bear on rates. Clocks and disks do not.
#pragma once

#include <functional>
#include <set>

#include "lab/internet/routing.hpp"
#include "lab/scenario/scenario.hpp"

namespace seawall::model {

struct SiteHealth {
  bool serves = true;
  bool announces = true;  ///< A dead site's announcement stands for a moment after it.
  bool reports = true;
  bool drained = false;
  double machine_share = 1;  ///< Of its machines, those that its routers send to.
  double backhaul_loss = 0;
  double delay_s = 0;
};

/// The state of the mesh in one second.
struct Health {
  std::vector<SiteHealth> sites;
  std::optional<int> leader;  ///< None during an election, or without a quorum.
  bool leader_reaches_gateways = true;
  double rps = 0;           ///< Of clients and merchants.
  double served_share = 1;  ///< Of the requests that reach the origins, those answered in time.
};

/// What `busiest`, `hottest` and `shift` go by.
struct Standings {
  std::vector<double> connections_by_network;
  std::vector<double> connections_by_site;
  std::vector<double> flood_by_site;
};

class Faults {
 public:
  /// The arguments must outlive this.
  Faults(const scenario::Scenario& scenario, const internet::Topology& topology, internet::Routing& routing);

  /// Begins and ends the events that are due.
  Health advance(double now_s, const Standings& standings);

 private:
  /// Origins are named by their gateways, and sites by their machines.
  using Node = std::pair<scenario::NodeKind, int>;

  struct Incident {
    const scenario::Event* event = nullptr;
    std::set<Node> targets;
    std::set<Node> others;  // Of a partition.
    std::vector<internet::NetworkIndex> shifted;
  };

  std::set<Node> pick_all(const std::vector<scenario::Target>& targets, const Standings& standings,
                          Random& random) const;
  /// For how long the node has been stopped or wholly cut off.
  [[nodiscard]] std::optional<double> down_for(Node node, double now_s) const;
  [[nodiscard]] bool cut_from_all(Node node, scenario::NodeKind kind) const;
  [[nodiscard]] bool controllers_lack_gateways() const;
  [[nodiscard]] SiteHealth site_health(int site, double now_s) const;
  [[nodiscard]] SiteHealth machine_health(int machine, double now_s) const;
  [[nodiscard]] double demand(double now_s) const;
  [[nodiscard]] double served_share(double now_s, double rps) const;
  void elect(double now_s);

  const scenario::Scenario& scenario_;
  const internet::Topology& topology_;
  internet::Routing& routing_;
  size_t next_event_ = 0;
  std::vector<Incident> incidents_;
  int leader_ = 0;
  double leads_from_s_ = -1e9;
};

}  // namespace seawall::model

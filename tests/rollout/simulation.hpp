// The product's own sites, gateways, controllers and mesh on virtual time. Only the store and the filter are
// stand-ins. Every millisecond it checks the promise, and at every switch that the filter holds exactly one
// version.
//
//   site-0..3 ═══ gateway-0..2 ═══ controller-0..2 ─── Quorum
//        ╚═════════════════════════════╝
#pragma once

#include "rollout/controller_logic.hpp"
#include "rollout/gateway_logic.hpp"
#include "rollout/site_logic.hpp"
#include "tests/mesh/simulated_network.hpp"
#include "tests/rollout/paper_store.hpp"

namespace seawall::rollout {

class Simulation {
  test::VirtualTime time_;  // first, because the members below schedule on it
  Random random_;

 public:
  struct Site {
    std::unique_ptr<SiteLogic> logic;
    std::map<rules::Match, rules::Rule> staged;
    Version enforced;
    std::optional<Instant> lease;
    Version highest_forwarded;  ///< Over all its runs.
    bool announces = false;
    int withdrawals = 0;
    int snapshots = 0;
    bool filter_is_stuck = false;
  };

  explicit Simulation(std::uint64_t seed = 1);

  void run_for(Duration span);
  [[nodiscard]] Instant now() const { return time_.now(); }

  /// A role's name, such as "site", stands for all its nodes.
  void kill(const std::string& nodes);
  void start(const std::string& nodes);
  void partition(const std::string& nodes, const std::string& from, bool one_way = false);
  void heal();
  /// Starts the nodes that are dead.
  void revive();
  /// The former leader is not told.
  void elect(const std::string& controller);
  /// The controllers' store starts again from a disk with these entries.
  void replace_store(std::map<std::string, std::string> entries);
  void set_roster(const std::vector<std::string>& gateways);
  /// As if that controller alone had a mesh.toml without the site.
  void hide_site(const std::string& controller, const std::string& site, bool is_deleted);
  /// At the controllers.
  void set_capacity(rules::Capacity capacity);

  /// Random changes, as one write that is retried until it is stored. No packet may see a part of it.
  void write(size_t changes, std::uint32_t address_count);
  /// Keeps writing so many changes every 50 ms, with up to 40 writes open.
  size_t churn = 0;
  std::uint32_t churned_addresses = 2000;

  [[nodiscard]] Leader* leader() const;
  [[nodiscard]] const GatewayLogic& gateway(const std::string& name) const { return *gateways_.at(name); }
  [[nodiscard]] Version acknowledged() const { return acknowledgements_.back().second; }
  [[nodiscard]] int announcing() const;
  [[nodiscard]] int withdrawals() const;
  /// Stops writing, waits, and checks that every site has all that was ever written.
  void expect_convergence();

  mesh::SimulatedNetwork network;
  Quorum quorum{time_};
  std::map<std::string, Site> sites;
  rules::Capacity site_capacity;  ///< Of those that start from now on.
  bool elects_by_itself = true;
  bool checks_content = true;

 private:
  struct Controller {
    std::unique_ptr<PaperStore> store;
    std::unique_ptr<ControllerLogic> logic;
  };
  struct Write {
    std::string id;
    std::vector<rules::Record> records;
    const Leader* sent_to = nullptr;
  };
  struct Switch {
    std::string site;
    Version version;
    std::uint64_t digest;
  };

  [[nodiscard]] std::vector<std::string> names_of(const std::string& nodes) const;
  Background background();
  void start_site(const std::string& name, mesh::Mesh& mesh);
  void start_gateway(const std::string& name, mesh::Mesh& mesh);
  void start_controller(const std::string& name, mesh::Mesh& mesh);
  void update_cuts();
  void step();
  void hold_election();
  void send_writes();
  void check_promise();
  void check_content() const;

  std::vector<std::string> names_;
  std::set<std::string> dead_;
  std::set<std::pair<std::string, std::string>> partitions_;
  Setup setup_;
  std::map<std::string, std::unique_ptr<GatewayLogic>> gateways_;
  std::map<std::string, Stamp> gateway_disks_;
  std::map<std::string, Controller> controllers_;
  std::string elected_;
  Instant next_election_;

  std::map<std::string, Write> open_writes_;
  size_t write_count_ = 0;
  std::map<Version, std::vector<rules::Record>> written_;
  std::vector<Switch> switches_;
  std::deque<std::pair<Instant, Version>> acknowledgements_ = {{}};
};

}  // namespace seawall::rollout

// Gateways and a controller made of the product's own Owner, Voter, placement and Governor, in front of an
// application that logs every receipt. Only the network, the disks, the clock and the controllers' store are
// stand-ins.
#pragma once

#include "ledger/claim/verdict.hpp"
#include "ledger/membership/placement.hpp"
#include "ledger/voter/voter.hpp"
#include "tests/admission/governor.hpp"
#include "tests/ledger/fake_store.hpp"
#include "tests/ledger/simulation/network.hpp"

namespace seawall::simulation {

/// All that the clients and the application saw.
struct History {
  struct OfKey {
    std::vector<std::string> answers;  ///< One for each receipt.
    std::set<std::string> origins;     ///< Those that had a receipt.
    std::vector<std::string> replays;
    std::vector<ledger::Verdict> verdicts;
    Duration longest_wait{};
    /// A shard that had seen the key was killed, and may have left a claim behind.
    bool owner_died = false;
  };

  std::map<std::string, OfKey> keys;
  std::map<std::string, std::vector<Instant>> receipts;  ///< By origin, in order.
};

class Cluster {
 public:
  /// The application knows the keys that begin with this, so a lost one is repeated at its origin.
  static constexpr char kRepeatable = 'r';

  /// A node's id is its index, gateways first.
  Cluster(config::MeshConfig mesh, Random& random);

  void start(size_t node);
  void kill(size_t node);
  /// One of a gateway's shards dies, and another takes its place a moment later.
  void kill_shard(size_t gateway, size_t index);
  /// Takes a gateway out of every node's file, or puts it back. It may go on running.
  void set_listed(size_t gateway, bool listed);
  /// An empty key means none.
  void request(size_t gateway, const std::string& key);
  /// The keys that the voters list as lost.
  std::set<ledger::Key> survey();
  [[nodiscard]] ledger::Key hash_of(const std::string& key) const { return keyring_.key_of({.key = key}); }

  [[nodiscard]] size_t size() const { return disks.size(); }
  [[nodiscard]] const ledger::Roster& roster() const { return stored_roster_; }
  /// Whether nothing that the node's disk has lost is lost to the ledger any more.
  [[nodiscard]] bool has_caught_up(size_t node) const;
  /// Whether every range has one term, with voters that are up in all seats.
  [[nodiscard]] bool is_at_rest() const;

  const config::MeshConfig config;
  const size_t gateway_count;
  std::map<std::string, bool> retirements;
  size_t waived_ranges = 0;
  size_t page_bytes = 64 << 10;
  size_t shards = 1;  ///< At each gateway.
  test::VirtualTime time;
  std::vector<ledger::FakeStore> disks;
  Network network;
  History history;
  double slow_clients_s = 0.001;  ///< The mean time from a permit to its request being written.
  double lost_share = 0.05;       ///< Of answers.

 private:
  /// It has a queue of its own each way, so its messages overtake those of its siblings and of its gateway.
  struct Shard {
    std::uint64_t run = 0;
    size_t gateway = 0;
    bool is_dead = false;
    std::optional<ledger::Owner> owner;
    std::set<std::string> keys_seen;
    std::vector<ledger::Attempt> orphans;
    Instant last_out;
    Instant last_in;
  };
  using ShardPtr = std::shared_ptr<Shard>;

  struct Process {
    ledger::Roster roster;
    std::optional<ledger::Voter> voter;
    ledger::Letters inbox;
    ledger::Voter::Status synced;  ///< As of its last sync.
    bool syncing = false;
    int ticks = 0;
    std::vector<ShardPtr> shards;
    std::optional<admission::Governor> governor;
    std::map<ledger::NodeId, ledger::Health> heard;
  };

  void start_shard(size_t gateway, size_t index);
  void end_shard(Shard& shard);
  /// Runs it after the shard's earlier ones in that queue, and a little late if it is one of several.
  void enqueue(size_t gateway, Instant& last, Network::Action action);
  void tell(const ShardPtr& shard, const std::function<void(Shard&)>& news);
  void tell_roster(const ShardPtr& shard);
  void tick(size_t node);
  void place(size_t controller);
  void handle_session(size_t at, size_t peer);
  void send(size_t from, size_t to, std::string bytes);
  void receive(size_t from, size_t to, const std::string& bytes);
  void follow(size_t node, const ledger::Roster& roster);
  void step_voter(size_t node);
  void serve(size_t gateway);
  void claim(const ShardPtr& by, const std::string& key, ledger::Request request, Instant began);
  void forward(const ShardPtr& by, const std::string& key, const std::optional<ledger::Ticket>& ticket);
  void receive_at_application(const ShardPtr& by, const std::string& key,
                              const std::optional<ledger::Ticket>& ticket);
  void settle(const ShardPtr& by, const std::optional<ledger::Ticket>& ticket, ledger::State state,
              const std::string& answer = {});

  Random& random_;
  ledger::Keyring keyring_{{}};
  std::set<size_t> unlisted_;
  ledger::Roster wish_;
  ledger::Roster stored_roster_;
  std::string last_inputs_;
  std::set<ledger::Key> surveyed_;
  std::vector<std::unique_ptr<Process>> processes_;
  /// By gateway, run and attempt. Like ledger::Unsent, it outlives a crash but not a power cut.
  std::map<size_t, std::map<std::uint64_t, std::map<std::uint64_t, ledger::Attempt>>> unsent_;
};

}  // namespace seawall::simulation

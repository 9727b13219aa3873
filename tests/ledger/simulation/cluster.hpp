// Gateways and controllers made of the product's own Owner, Voter and Governor, in front of an application
// that logs every receipt. Only the network, the disks and the clock are stand-ins.
#pragma once

#include "admission/governor.hpp"
#include "ledger/verdict.hpp"
#include "ledger/voter.hpp"
#include "tests/ledger/fake_disk.hpp"
#include "tests/ledger/simulation/network.hpp"

namespace seawall::simulation {

/// All that the clients and the application saw.
struct History {
  struct OfKey {
    std::vector<std::string> answers;  ///< One for each receipt.
    std::vector<std::string> replays;
    std::vector<ledger::Verdict> verdicts;
    bool owner_died =
        false;  ///< A gateway that had seen the key was killed, and may have left a claim behind.
  };

  std::map<std::string, OfKey> keys;
  std::map<std::string, std::vector<Instant>> receipts;  ///< By origin, in order.
};

class Cluster {
 public:
  /// A node's id is its index, gateways first.
  Cluster(config::MeshConfig mesh, Random& random);

  void start(size_t node);
  void kill(size_t node);
  /// The node takes up `retired`, as it does when it starts.
  void follow_retirements(size_t node);
  /// An empty key means none.
  void request(size_t gateway, const std::string& key);

  [[nodiscard]] size_t size() const { return disks.size(); }
  /// True also of a running node that has no seat.
  [[nodiscard]] bool is_voting(size_t node) const;

  const config::MeshConfig config;
  const size_t gateway_count;
  std::set<std::string> retired;
  test::VirtualTime time;
  std::vector<ledger::FakeDisk> disks;
  Network network;
  History history;
  double slow_clients_s = 0.001;  ///< The mean time from a permit to its request being written.

 private:
  struct Process {
    std::uint64_t run = 0;
    std::uint64_t layout = 0;
    std::optional<ledger::Voter> voter;
    std::vector<ledger::Voter::Input> inbox;
    bool syncing = false;
    std::optional<ledger::Owner> owner;
    std::optional<admission::Governor> governor;
    std::set<std::string> keys_seen;
  };

  void tick(size_t node);
  void serve(size_t gateway);
  void send_to_voter(size_t from, size_t to, const ledger::ToVoter& message);
  void step_voter(size_t node);
  void forward(size_t gateway, const std::string& key, const std::optional<ledger::Ticket>& ticket);
  void receive_at_application(size_t gateway, const std::string& key,
                              const std::optional<ledger::Ticket>& ticket);
  void settle(size_t gateway, const std::optional<ledger::Ticket>& ticket, ledger::State state,
              const std::string& answer = {});

  Random& random_;
  ledger::Keyring keyring_{{}};
  std::vector<std::unique_ptr<Process>> processes_;
  /// By gateway and attempt. Like ledger::Unsent, it outlives a crash but not a power cut.
  std::map<size_t, std::map<std::uint64_t, ledger::Ticket>> unsent_;
};

}  // namespace seawall::simulation

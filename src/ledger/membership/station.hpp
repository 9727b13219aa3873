// What gateways and controllers have in common: they follow the roster and hand it on, pass the ledger's
// messages, run a voter if they may be given a seat, and tell the controllers how that is doing.
#pragma once

#include "base/thread_pool.hpp"
#include "ledger/voter/keeper.hpp"
#include "ledger/voter/receipts.hpp"
#include "ledger/voter/slow_disk.hpp"
#include "ledger/voter/voter_lane.hpp"
#include "node/node.hpp"

namespace seawall::ledger {

class Station {
 public:
  struct Handlers {
    std::function<void(const mesh::Peer& from, const Envelope&)> on_message;
    std::function<void(NodeId peer)> on_session;
    std::function<void()> on_roster;         ///< When it changes.
    std::function<void(Health&)> on_report;  ///< May add to what the controllers are told.
  };

  Station(node::Node& node, Handlers handlers);

  /// Sends a wrapped message, which may be to this node itself.
  void send(mesh::Address to, std::string_view bytes);
  [[nodiscard]] bool reachable(NodeId id) const;
  /// Takes it up if it is newer.
  void follow(const Roster& roster);
  /// The node is about to exit, so it no longer offers to fill a seat.
  void resign() { has_resigned_ = true; }

  /// Null except at a controller.
  [[nodiscard]] const Keeper* keeper() const { return keeper_ ? &*keeper_ : nullptr; }
  [[nodiscard]] const Roster& roster() const { return roster_; }
  [[nodiscard]] std::optional<VoterThread::Status> voter_status() const;
  [[nodiscard]] http::Json status() const;

 private:
  void receive(const mesh::Peer& from, std::string_view bytes);
  void send_for_voter(NodeId to, std::string_view bytes);
  void handle_session(const mesh::Peer& peer);
  void load_roster();
  void start_voter();
  void seat_voter();
  void watch_disk(const VoterThread::Status& voter, Instant now);
  void report(Instant now);
  void collect(node::Metrics& metrics) const;

  node::Node& node_;
  Handlers handlers_;
  std::uint64_t authority_;
  std::optional<Keeper> keeper_;                 ///< At a controller.
  std::map<NodeId, std::string> early_reaches_;  ///< From keepers, while this controller has no voter.
  Receipts receipts_;
  Roster roster_;
  /// The one on its disk, if an earlier release wrote that. It counts once a peer shows whose ledger it is
  /// of.
  Roster unproven_;
  std::uint64_t wish_ = 0;
  bool is_stopping_ = false;
  bool has_resigned_ = false;
  std::string reported_;
  Instant next_report_;
  Lifetime lifetime_;
  std::optional<VoterLane> voter_;
  ThreadPool saver_{node_.loop(), 1};
  SlowDisk disk_;
  ThreadPool disk_trials_{node_.loop(), 1};
  Ticker reporter_;
};

}  // namespace seawall::ledger

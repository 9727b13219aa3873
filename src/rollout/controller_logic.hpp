// A controller's part in the protocol. While it holds a term it vouches for leases, and once it has rebuilt
// the log from the store it has a Leader. It also takes in what gateways say about their clients.
#pragma once

#include "rollout/leader.hpp"
#include "rollout/quorum_witness.hpp"

namespace seawall::rollout {

constexpr std::string_view kAbusersList = "abusers";

class ControllerLogic {
 public:
  /// `on_leader_gone` is called whenever callbacks given to the Leader have been dropped.
  ControllerLogic(Surroundings surroundings, Setup setup, std::function<void()> on_leader_gone);

  void configure(Setup setup);
  void handle_leadership(std::optional<store::Term> term);
  void handle_ask(const mesh::Peer& from, ByteView payload, Instant now);
  void handle_abusers(const mesh::Peer& from, ByteView payload);
  void handle_clients(const mesh::Peer& from, ByteView payload, Instant now);
  void handle_session(const mesh::Peer& peer);
  void tick(Instant now);
  /// The operator accepts the leader's rules for good, and with `accepts_loss` all else that its store has.
  /// Calls back once that is stored, unless the leader goes first, as it does for a skip.
  void resume(bool accepts_loss, std::function<void()> done);

  /// Call after a write that may have brought back old bans.
  void look_for_banned_partners() { next_unblocking_ = {}; }

  /// Null unless this controller leads and is ready.
  [[nodiscard]] Leader* leader() const { return is_replaced_ ? nullptr : leader_.get(); }
  /// Why there is none.
  [[nodiscard]] const std::string& obstacle() const { return obstacle_; }
  /// Whether it leads, and has yet to load the rules.
  [[nodiscard]] bool is_loading() const { return term_ && leader() == nullptr; }
  [[nodiscard]] std::vector<NodeId> unheard() const { return claims_.unheard(); }
  /// Whether it has only just started, and some node may be about to be heard.
  [[nodiscard]] bool awaits_nodes() const;
  [[nodiscard]] std::optional<NodeId> newest_copy() const { return claims_.newest_copy(); }
  /// Whether its samples show who is connected, so that a change can be tried on them. It needs a leader.
  [[nodiscard]] bool knows_clients() const;

 private:
  struct Sample {
    Instant taken;
    std::vector<rules::LiveClient> clients;
  };

  void load();
  void take_up(store::Term term, std::vector<store::Entry> entries);
  void lead(Recovered recovered);
  void judge_claims(Instant now);
  void reload();
  void publish_clients();
  void block_abusers();
  void unblock_partners();

  Surroundings surroundings_;
  Setup setup_;
  std::function<void()> on_leader_gone_;
  QuorumWitness witness_;
  Instant now_;
  Instant started_;
  std::optional<store::Term> term_;
  std::string obstacle_;
  Instant next_load_;
  std::unique_ptr<Leader> leader_;
  bool is_replaced_ = false;  // as soon as its writes have landed

  Claims claims_;
  std::map<NodeId, Instant> strays_;  // sites, and when to skip for their sake
  std::optional<Version> skip_past_;
  bool is_accepted_ = false;  // by the operator, as of that skip

  std::map<NodeId, Sample> samples_;
  std::map<NodeId, bool> hears_gateway_;           // by site
  std::map<rules::Match, rules::Record> abusers_;  // waiting to be written
  Instant next_abusers_;
  Instant next_unblocking_;
  Lifetime lifetime_;
};

}  // namespace seawall::rollout

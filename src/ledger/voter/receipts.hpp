// A voter's end of keeper.hpp. Where one host's votes are a quorum, no other voter could show that its disk
// is an old copy. So its votes for a claim are held until a keeper on another host has stored how far the log
// has got, and after a restart the disk counts only once every keeper that may know more has been heard.
//
// The controllers' receipts count when every majority of them has one. A site's counts alone, so that claims
// go on without the controllers, but only once a reach that names that site has had its receipt. So a
// majority of the controllers, and the sites that they or those sites name, know the last reach between them.
//
// Other voters wait for no receipt. They tell the controllers and one site at a time, and name their sites
// too, since those may hear what the controllers miss.
//
// A keeper that has restarted may be on an old copy itself. If one of those above has, every keeper is
// awaited.
//
// It has no sockets or clock. Call tick() ten times a second.
#pragma once

#include <deque>

#include "ledger/voter/voter.hpp"

namespace seawall::ledger {

class Receipts {
 public:
  struct Links {
    /// Nothing without a session, and Duration::max() while the node is out of reach.
    std::function<std::optional<Duration>(NodeId)> round_trip;
    std::function<void(NodeId, std::string_view)> send;
  };

  struct Nodes {
    std::set<NodeId> controllers;
    std::set<NodeId> sites;
    std::set<NodeId> local;  ///< The nodes on this host, of any role.
  };

  /// `seed` is random, so that a receipt for an earlier process counts for nothing.
  Receipts(NodeId self, std::uint64_t seed, Links links);

  void configure(Nodes nodes, Layout layout);
  /// The disk has voted before, so some keeper should know of it.
  void expect_reach() { expects_reach_ = true; }
  /// Sends the letters of one of the voter's steps, now or once they have their receipt.
  void send(Letters letters, Instant now);
  void handle_receipt(NodeId keeper, std::string_view body);
  void handle_session(NodeId peer);
  void tick(const Voter::Status& voter, Instant now);

  /// Whether this host's votes are a quorum for some keys.
  [[nodiscard]] bool are_needed() const { return are_needed_; }
  /// Whether votes have waited for a receipt for over a second, and it has not come since.
  [[nodiscard]] bool is_overdue(Instant now) const {
    return confirmed_ < wanted_ && now - waiting_since_ > 1s;
  }
  /// The keepers that may yet show the disk of the voter's present run to be old. A site that may have given
  /// the last receipt stays among them if it is deleted, or has lost its record.
  [[nodiscard]] std::set<NodeId> awaited(const Voter::Status& voter) const;
  /// Whether every keeper that has been heard has lost what it knew of this disk, or has it only from a
  /// backup.
  [[nodiscard]] bool is_forgotten(const Voter::Status& voter) const;

 private:
  using Serial = std::uint64_t;

  struct Held {
    Serial serial;
    Instant since;
    Letter reply;
  };

  [[nodiscard]] size_t controller_quorum() const { return (nodes_.controllers.size() + 1) / 2; }
  [[nodiscard]] bool can_controllers_confirm() const { return controllers_.size() >= controller_quorum(); }
  [[nodiscard]] bool counts(NodeId site) const {
    return named_.contains(site) && named_.at(site) <= confirmed_;
  }
  [[nodiscard]] bool needs_check(std::uint64_t run) const;
  void name_sites(Instant now);
  void want_receipt(Instant now);
  void tell(const std::set<NodeId>& keepers, bool wants_receipt);
  void tell_next_site();
  void give_up_first();

  NodeId self_;
  Links links_;
  Nodes nodes_;
  Layout layout_;
  TermNumber last_term_;
  bool are_needed_ = false;
  bool expects_reach_ = false;
  std::set<NodeId> keepers_;
  std::map<NodeId, Serial> controllers_;  ///< On other hosts, with the last receipt of each.
  std::set<NodeId> sites_;                ///< On other hosts.
  std::map<NodeId, Serial> named_;        ///< The sites that reaches name, each with the first that did.
  std::set<NodeId> asked_first_;          ///< Those controllers, and the nearest site that counts.
  std::set<NodeId> untold_;               ///< The sites that lack a reach which needs no receipt.
  NodeId last_told_;

  Reach reach_;
  std::uint64_t checked_run_ = 0;  ///< It awaits no keeper any more.
  Serial serial_;
  Serial confirmed_ = serial_;
  Serial wanted_ = serial_;
  Serial wanted_at_tick_ = serial_;
  Serial told_all_ = serial_;
  Instant waiting_since_;
  std::deque<Held> held_;
};

}  // namespace seawall::ledger

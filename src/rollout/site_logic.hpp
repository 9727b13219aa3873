// A site's part in the protocol: it asks for proofs, follows the log, and installs each version.
//
// The log comes from whichever controller leads. If that stream stalls while a gateway has more, the site
// follows the gateway as well, until the controllers keep up again.
#pragma once

#include "rollout/installer.hpp"
#include "rollout/lease.hpp"
#include "rollout/missed_rules.hpp"
#include "rollout/subscriber.hpp"

namespace seawall::rollout {

class SiteLogic {
 public:
  SiteLogic(mesh::Mesh& mesh, SiteHooks hooks, rules::Capacity capacity);

  void handle_answer(const mesh::Peer& from, ByteView payload, Instant now);
  void handle_page(const mesh::Peer& from, ByteView payload);
  void handle_partners(const mesh::Peer& from, ByteView payload);
  /// What an earlier run had received.
  void remember(Stamp stamp, bool is_proven) {
    once_received_ = stamp;
    subscriber_.set_proven(is_proven);
  }
  void handle_session(const mesh::Peer& peer, Instant now);
  /// Call at next_due(), which each of the other calls may move.
  void work(Instant now);
  [[nodiscard]] Instant next_due() const;

  /// Lets the site announce until then without a lease, which waives the promise. `Instant{}` ends that.
  void override_until(Instant until);

  [[nodiscard]] Version enforced() const { return lease_.enforced(); }
  [[nodiscard]] store::Term received_term() const { return subscriber_.term(); }
  [[nodiscard]] Version received() const { return subscriber_.received(); }
  [[nodiscard]] bool is_proven() const { return subscriber_.is_proven(); }
  [[nodiscard]] std::optional<Instant> lease_until() const { return lease_.until(); }
  [[nodiscard]] Instant overridden_until() const { return overridden_until_; }
  /// The gateway that it also follows.
  [[nodiscard]] std::optional<NodeId> stand_in() const { return stand_in_; }

 private:
  void ask(const mesh::Peer& peer, Instant now);
  /// Returns the highest loss on the way to any of them.
  double ask_everyone(Instant now);
  void choose_stand_in(Instant now);
  void publish_lease();

  mesh::Mesh& mesh_;
  SiteHooks hooks_;
  rules::Capacity capacity_;
  Subscriber subscriber_;
  Stamp once_received_;
  Installer installer_{hooks_};
  Lease lease_;
  store::Term enforced_term_;
  Instant overridden_until_;
  std::optional<Instant> vouched_at_;  // By the controllers.
  std::optional<Instant> published_;

  RequestRuleSet request_rules_;
  RuleText newest_request_rules_;
  RuleText released_request_rules_;
  Partners partners_;
  RuleRelay relay_;

  Instant next_ask_;
  NodeId leader_;
  std::map<NodeId, Version> offers_;  // the newest version at each gateway
  std::optional<NodeId> stand_in_;
  std::optional<Instant> stalled_since_;
};

}  // namespace seawall::rollout

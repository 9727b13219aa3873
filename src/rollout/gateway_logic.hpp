// A gateway's part in the protocol. It copies the log and decodes only its request rules, passes it on to
// sites that ask, and vouches for the newest release that it knows of. That keeps sites announcing while the
// controllers are away.
#pragma once

#include "rollout/feed.hpp"
#include "rollout/missed_rules.hpp"
#include "rollout/own_bans.hpp"
#include "rollout/partners.hpp"
#include "rollout/request_rule_set.hpp"
#include "rollout/subscriber.hpp"

namespace seawall::rollout {

class GatewayLogic {
 public:
  GatewayLogic(mesh::Mesh& mesh, Background background) : mesh_(mesh), archive_(std::move(background)) {}

  /// A site's Ask, or a controller's Answer.
  void handle_datagram(const mesh::Peer& from, ByteView payload, Instant now);
  void handle_page(const mesh::Peer& from, ByteView payload, Instant now);
  /// Returns whether partners() changed. Sites are less trusted, so their word only takes partners away.
  bool handle_partners(const mesh::Peer& from, ByteView payload);
  /// Those that an earlier run knew.
  void restore(Partners partners) { partners_ = std::move(partners); }
  void restore(std::vector<rules::Record> request_rules);
  /// What an earlier run had received.
  void remember(Stamp stamp, bool is_proven = true) {
    subscriber_.set_proven(is_proven);
    once_received_ = stamp;
    on_disk_ = stamp.version;
  }
  /// A later run will remember this version. While the disk works, its acknowledgement waits for that.
  void note_on_disk(Version version, Instant now);
  void set_disk_works(bool works) { disk_works_ = works; }
  void handle_session(const mesh::Peer& peer, Instant now);
  void tick(Instant now);

  OwnBans& own_bans() { return own_bans_; }
  [[nodiscard]] const Archive& archive() const { return archive_; }
  [[nodiscard]] const Partners& partners() const { return partners_; }
  [[nodiscard]] const std::vector<rules::Record>& request_rules() const { return request_rules_; }
  /// Whether it lacks a released change of request rules.
  [[nodiscard]] bool is_behind() const { return is_behind_; }
  /// What to judge by while it is behind, once a site has sent its rules.
  [[nodiscard]] const std::optional<MissedRules::Records>& interim_rules() const { return interim_rules_; }
  [[nodiscard]] Stamp received() const { return {subscriber_.received(), subscriber_.term()}; }
  [[nodiscard]] bool is_proven() const { return subscriber_.is_proven(); }
  [[nodiscard]] Version released() const { return released_; }
  /// An earlier run may have been counted towards an acknowledgement. This one vouches only once the
  /// controller quorum has told it of every release so far.
  [[nodiscard]] bool vouches() const { return vouches_; }
  /// Whether it vouches, and a new run could not: no controller leads, or the rules are on hold.
  [[nodiscard]] bool is_irreplaceable(Instant now, Duration silence) const;
  /// The controller that it last heard lead.
  [[nodiscard]] NodeId leader() const { return leader_; }

 private:
  /// What a site that has a lease says of the request rules.
  struct Report {
    Instant heard;
    Version version;
    std::uint64_t digest = 0;
  };

  [[nodiscard]] bool is_current(Instant now) const;
  void compare_with_sites(Instant now);
  [[nodiscard]] std::map<NodeId, Version> sites_ahead(Instant now) const;
  void handle_ask(NodeId site, const wire::Ask& ask, Instant now);
  void handle_answer(NodeId controller, const wire::Answer& answer, Instant now);
  void ask(NodeId controller, Instant now);

  mesh::Mesh& mesh_;
  Subscriber subscriber_;
  Archive archive_;
  Feed feed_{mesh_, archive_};
  Partners partners_;
  OwnBans own_bans_;
  RequestRuleSet logged_;
  std::vector<rules::Record> request_rules_;  // in force
  bool has_news_ = true;                      // for request_rules_
  std::uint64_t digest_ = digest_of({});      // of request_rules_
  Version in_force_;                          // zero while they are an earlier run's
  std::map<NodeId, Report> reports_;
  Instant vouched_for_;  // when the last question that the controllers answered was asked
  bool is_cut_off_ = false;
  bool is_behind_ = false;
  MissedRules missed_;
  std::optional<MissedRules::Records> interim_rules_;
  Stamp once_received_;
  Version on_disk_;
  bool disk_works_ = false;
  Version released_;
  store::Term released_term_;
  bool vouches_ = false;
  bool is_leader_in_doubt_ = false;
  NodeId leader_;
  Instant next_ask_;
};

}  // namespace seawall::rollout

// How far each site and gateway has come, and so what the leader may release and acknowledge.
//
// Waiting for a node only protects its lease. The promise holds whether or not a release waits, so the rules
// for when to stop waiting are free to be heuristics.
#pragma once

#include <map>

#include "rollout/protocol.hpp"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

/// Who counts towards an acknowledgement.
struct Electorate {
  Roster roster;
  Version since;              ///< The version that brought in the roster.
  Roster previous;            ///< Sites that lack that version still listen to these.
  std::vector<NodeId> sites;  ///< The stored ones, which a leader with an old mesh.toml may not know.
};

class Progress {
 public:
  struct Node {
    Role role = Role::site;
    std::uint64_t run = 0;
    Version holds;
    Version knows_released;
    std::optional<Version> on_disk;
    std::uint64_t pages = 0;
    bool in_service = false;
    rules::Capacity capacity{0, 0};
    Instant reachable_at;
    Instant advanced_at;  ///< When it last lacked nothing, or took another page.
    Version goal;         ///< What was newest at `goal_set_at`.
    Instant goal_set_at;
    Instant excused_until;
    bool has_standby = false;  ///< Then what it holds may not be what the site enforces.

    /// Whether releases wait for it.
    [[nodiscard]] bool is_awaited(Instant now) const;
  };

  /// Nodes that are no longer named are forgotten.
  void set_members(const std::vector<NodeId>& sites, const std::vector<NodeId>& gateways, Instant now);
  void handle_ask(NodeId from, const wire::Ask& ask, Instant now);
  void tick(const mesh::Mesh& mesh, Version staged, Version head, Instant now);

  /// The newest version, up to `head`, that every awaited node has.
  [[nodiscard]] Version staged(Version head, Instant now) const;
  /// The newest version, up to `staged`, whose release leaves half of the announcing sites their leases.
  [[nodiscard]] Version releasable(Version staged, Instant now) const;
  /// The newest version that may be acknowledged, given that `already` is.
  [[nodiscard]] Version acknowledgeable(const Electorate& electorate, Version released, Version already,
                                        Instant now);
  /// A site's tables keep their size until it restarts, so a higher setting counts once every site has
  /// reported it. No report lowers what is `known`: only the configuration can.
  [[nodiscard]] rules::Capacity capacity(rules::Capacity known, rules::Capacity configured) const;

  [[nodiscard]] const std::map<NodeId, Node>& nodes() const { return nodes_; }

 private:
  /// The newest version, up to `released`, whose loss most gateways would notice after a power cut.
  [[nodiscard]] Version noted(Version released, Instant now) const;

  std::map<NodeId, Node> nodes_;
  std::map<NodeId, Node> standbys_;  // that have had a lease, and so may be carrying their site's traffic
  Version bridged_roster_;           // half of the roster before it know of this one
  Instant bridge_ends_;
};

}  // namespace seawall::rollout

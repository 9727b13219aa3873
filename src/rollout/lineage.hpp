// Whether the store's rule log is the one that sites and gateways have followed.
//
// A store that was forced, founded anew or started from an old disk gives the same numbers to other versions.
// But no two stores share a term, so a number with the term that wrote it names one version and all before
// it.
#pragma once

#include <map>

#include "rollout/protocol.hpp"
#include "rollout/stored.pb.h"
#include "rollout/wire.pb.h"

namespace seawall::rollout {

/// The term that wrote it. Zero if that is too long ago.
store::Term term_of(const stored::State& state, Version version);
/// Records that `term` writes the head.
void note_term(stored::State& state, store::Term term);

/// Whether the log has been compared with the nodes' since the store last started from a disk.
bool is_checked(const stored::State& state, store::Term first_term);
void note_checked(stored::State& state, store::Term first_term);

/// What each site and gateway has told the leader of one term that it has.
class Claims {
 public:
  explicit Claims(store::Term leader = {}, store::Epoch epoch = {}) : leader_(leader), epoch_(epoch) {}

  void set_members(std::vector<NodeId> sites, Roster gateways);
  void hear(NodeId node, const wire::Ask& ask);

  /// Whether those that were heard would know of any acknowledged version, if their own disks are sound: most
  /// sites with their rules, half of the gateways with theirs, or most gateways. While a gateway is missing,
  /// the others also need a site with its rules. A store that was just forced needs most sites' leases, or
  /// every gateway's rules.
  [[nodiscard]] bool are_enough(const stored::State& state) const;
  /// Whether they would even so, as a backup needs. That takes every node, unless some have followed the log
  /// without a break: a site that has its lease, or half of the gateways and a site.
  [[nodiscard]] bool are_proof(const stored::State& state) const;
  [[nodiscard]] std::vector<NodeId> unheard() const;
  /// Whether that node has a version that the log lacks. What a site only remembers is left out, since a
  /// skip for its sake would hide the loss from the nodes that are yet to return.
  [[nodiscard]] bool has_strayed(NodeId node, const stored::State& state) const;
  /// Whether a gateway has had one, or most sites. One site's word counts only until there is proof, and
  /// once for each start of the store. An empty store in place of another has lost everything.
  [[nodiscard]] bool show_loss(const stored::State& state) const;
  /// A gateway that still has the last version that any node has had.
  [[nodiscard]] std::optional<NodeId> newest_copy() const;
  /// The highest number at a gateway, or at most sites.
  [[nodiscard]] Version seen() const;
  [[nodiscard]] Version highest_at(NodeId node) const;

 private:
  struct Claim {
    Stamp received;
    Stamp once_received;
    bool in_service = false;
    // These three are as it first said, since what it has from an unproven store, such as ours, proves
    // nothing.
    bool came_with_rules = false;
    bool came_vouched = false;
    bool came_with_lease = false;
  };

  [[nodiscard]] Claim claim_of(NodeId node) const;
  [[nodiscard]] bool knows_more(NodeId node, const stored::State& state) const;
  [[nodiscard]] bool is_foreign(Stamp stamp, const stored::State& state) const;

  store::Term leader_;
  store::Epoch epoch_;
  std::vector<NodeId> sites_;
  Roster gateways_;
  std::map<NodeId, Claim> claims_;
};

}  // namespace seawall::rollout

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
#include "rules/backup.hpp"

namespace seawall::rollout {

/// The term that wrote it. Zero if that is too long ago.
store::Term term_of(const stored::State& state, Version version);
/// Records that `term` writes the head.
void note_term(stored::State& state, store::Term term);

/// Whether the log has been compared with the nodes' since the store last started from a disk.
bool is_checked(const stored::State& state, store::Term first_term);
void note_checked(stored::State& state, store::Term first_term);

/// Records one, joined with those that it overlaps.
void note_standstill(stored::State& state, rules::Standstill standstill);

/// What each site and gateway has told the leader of one term that it has.
class Claims {
 public:
  explicit Claims(store::Term leader = {}, store::Epoch epoch = {}) : leader_(leader), epoch_(epoch) {}

  void set_members(std::vector<NodeId> sites, Roster gateways);
  void hear(NodeId node, const wire::Ask& ask);

  /// Whether those that were heard would know of any acknowledged version: most sites with their rules, half
  /// of the gateways with theirs, or most gateways. While a gateway is missing, the others also need a site,
  /// and none that remembers more. A store that was just forced needs most sites' leases, or every gateway's
  /// rules.
  [[nodiscard]] bool are_enough(const stored::State& state) const;
  /// Whether a backup may replace the last one, for which nobody's payments wait. A version may have reached
  /// only gateways or only sites, so it needs the word of both, or of every node.
  [[nodiscard]] bool are_proof(const stored::State& state) const;
  /// Whether that node has a version that the log lacks. What a site only remembers is left out, since a
  /// skip for its sake would hide the loss from the nodes that are yet to return.
  [[nodiscard]] bool has_strayed(NodeId node, const stored::State& state) const;
  /// Whether a gateway has had one, or most sites. One site's word must not stop the log. An empty store in
  /// place of another has lost everything, whatever the nodes say.
  [[nodiscard]] bool show_loss(const stored::State& state) const;
  /// The highest number at a gateway, or at most sites.
  [[nodiscard]] Version seen() const;
  [[nodiscard]] Version highest_at(NodeId node) const;
  /// For how long no store has vouched to any node that was heard. Zero if none can tell.
  [[nodiscard]] std::uint32_t standstill_s() const;
  /// Whether a site has been heard, and a node that can tell that, if there is one.
  [[nodiscard]] bool know_of_any_standstill() const;

 private:
  struct Claim {
    Stamp received;
    Stamp once_received;
    bool in_service = false;
    std::optional<std::uint32_t> unvouched_s;
    bool came_with_rules = false;  ///< Those from an unproven store, such as ours, prove nothing.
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

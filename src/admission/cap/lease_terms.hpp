// The times and quorums on which a gateway, its siblings and its witnesses must agree. See lease.hpp.
#pragma once

#include <set>

#include "admission/cap/share.hpp"

namespace seawall::admission {

/// From when a renewal was sent.
constexpr Duration kLeaseTerm = 2s;
/// From when a grant was asked for.
constexpr Duration kGrantTerm = 1s;
/// For clocks' rates, and for permits that cool a moment after a 100.
constexpr Duration kLeaseMargin = 50ms;
/// By then, what was confirmed under a lease or a grant no longer counts against the cap.
constexpr Duration kLeaseCools = kLeaseTerm + kCoolingTime + kLeaseMargin;
constexpr Duration kGrantCools = kGrantTerm + kCoolingTime + kLeaseMargin;

struct LeaseTerms {
  LeaseTerms(NodeId gateway, const config::MeshConfig& config);

  /// Any such set has a witness in common with any that grants. Renewing takes fewer, since a gateway that
  /// loses its own share costs more than one that cannot inherit.
  [[nodiscard]] size_t witnesses_to_renew() const { return (witnesses.size() + 2) / 3; }
  [[nodiscard]] size_t witnesses_to_grant() const { return witnesses.size() + 1 - witnesses_to_renew(); }
  /// For the first lease on these terms, where a witness's own mesh.toml has so many `nodes`. They also meet
  /// any set that grants by that file.
  [[nodiscard]] size_t witnesses_to_begin(size_t nodes) const {
    return (std::max(witnesses.size() + 1, nodes) + 1) / 2;
  }

  std::uint32_t home = 0;
  std::set<NodeId> siblings;
  std::set<NodeId> witnesses;  ///< All other nodes, with the siblings.
  std::uint64_t hash = 0;      ///< The same at siblings whose files agree.
};

}  // namespace seawall::admission

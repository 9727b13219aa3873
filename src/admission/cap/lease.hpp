// A gateway holds most of its share on a lease, so that its siblings can inherit it (models/share.pml).
//
// A silent gateway may only be frozen or cut off, and every request that it has not seen confirmed may still
// be read. So each renewal divides its share in two. It *keeps* one part for good, and never has more than
// that unread. It *bequeaths* the rest, which it uses only while the lease lasts.
//  - All its siblings together, or a third of all nodes, can renew the lease. Only the latter can while it
//  may
//    have a sibling that its mesh.toml lacks.
//  - It keeps less from before it says so, and more only once that renewal has been accepted.
//  - A sibling inherits while it and two thirds of all nodes grant it that: see inheritance.hpp.
//  - No node renews a lease and grants its bequest for the same second: see witness.hpp.
//  - The lease ends early if the monotonic clock has stood still, by the wall clock or by any witness's.
// No lease is stored. A new run keeps only the least that any run does, until it has a lease.
#pragma once

#include <deque>
#include <map>

#include "admission/cap/lease_terms.hpp"
#include "admission/counts.hpp"
#include "admission/lease.pb.h"

namespace seawall::admission {

class Lease {
 public:
  /// It tells the shards through `counts`.
  Lease(LeaseTerms terms, Counts& counts, Instant now);
  void reconfigure(LeaseTerms terms, Instant now);

  /// Whether some node knows of more gateways at this origin than the terms leave room for.
  void set_disputed(bool is_disputed, Instant now);
  /// Whether the monotonic clock has stood still since the last call, so that all loans and grants may have
  /// lapsed too. Call it before renew().
  bool has_slept(Duration wall_clock_lead);

  /// Call it every tick.
  Renewal renew(Instant now);
  void handle(NodeId from, const Testimony& testimony, Instant now);

  [[nodiscard]] const LeaseTerms& terms() const { return terms_; }
  /// It counts as lapsed a loan's term early, so that no loan outlasts it.
  [[nodiscard]] bool holds(Instant now) const {
    return !is_needed() || (accepted_ && now + kLoanTerm <= *accepted_ + kLeaseTerm);
  }
  /// For the gateway's Share.
  [[nodiscard]] std::uint32_t ceiling(Instant now) const { return holds(now) ? UINT32_MAX : kept(); }
  [[nodiscard]] std::uint32_t kept() const { return offers_.front().kept; }
  /// Whether some sibling has not accepted the last renewal.
  [[nodiscard]] bool needs_witnesses() const { return is_needed() && accepted_by_siblings() < renewed_; }

 private:
  struct Offer {
    Instant last_sent;
    std::uint32_t kept = 0;
  };

  struct Acceptance {
    Instant sent;
    size_t nodes = 0;
  };

  [[nodiscard]] size_t quorum() const;
  [[nodiscard]] bool is_needed() const { return !terms_.siblings.empty() || may_lack_a_sibling_; }
  /// No renewal that has been sent counts any more.
  void revoke();
  /// The least that is kept. Half of it is room for the unread to grow until the next renewal.
  [[nodiscard]] std::uint32_t margin() const;
  std::uint32_t choose_kept(Instant now);
  void offer(std::uint32_t kept, Instant now);
  /// The latest renewal of which so many of those nodes have accepted that or a later one.
  [[nodiscard]] std::optional<Instant> accepted_by(const std::set<NodeId>& nodes, size_t count) const;
  [[nodiscard]] std::optional<Instant> accepted_by_siblings() const;
  void publish();

  LeaseTerms terms_;
  Counts& counts_;
  Instant terms_since_;
  Instant renewed_;
  Instant revoked_;
  bool has_slept_ = false;
  bool may_lack_a_sibling_ = false;
  Instant objections_due_;  ///< To the last deletion of a sibling.
  double peak_ = 0;         ///< Of the requests that were unread, or waited to be.
  /// The renewals that may be in force: the last accepted, and all since. One that a later one undercuts is
  /// left out, so the first keeps least.
  std::deque<Offer> offers_;
  std::map<NodeId, Acceptance> acceptances_;
  std::optional<Instant> accepted_;
};

}  // namespace seawall::admission

// A gateway that is deleted, or moves to another origin, may leave requests unread at this one's servers. The
// siblings that stay take those over together with its share.
#pragma once

#include "admission/cap/reservations.hpp"
#include "admission/cap/witness.hpp"

namespace seawall::admission {

class FormerSiblings {
 public:
  explicit FormerSiblings(NodeId self) : self_(self) {}

  /// Call it every tick and at each reload, before the share may grow. Returns how many unread requests this
  /// gateway must now count as its own.
  [[nodiscard]] std::uint32_t review(const config::MeshConfig& config, const LeaseTerms& terms,
                                     const Witness& witness, const Allotment& allotment, Instant now);

 private:
  struct Sibling {
    std::uint64_t terms = 0;  ///< Of its last bequest, as are the next two.
    size_t home = 0;
    size_t heirs = 0;
    std::uint32_t kept = 0;  ///< The most that it may have unread.
  };

  /// This gateway's part of what was kept by those that are not among `siblings`.
  [[nodiscard]] std::uint32_t left_behind(const std::set<NodeId>& siblings) const;

  NodeId self_;
  std::string origin_;
  std::map<NodeId, Sibling> siblings_;
  std::uint32_t permits_ = 0;  ///< Its allotment before they left.
  std::uint32_t owed_ = 0;
  Instant due_;
};

}  // namespace seawall::admission

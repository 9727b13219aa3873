// Every node's part in the gateways' leases (lease.hpp). It renews a gateway's lease, or grants that
// gateway's bequest to a sibling. It does neither until what it allowed by the other has cooled.
#pragma once

#include <map>

#include "admission/cap/lease_terms.hpp"
#include "admission/succession.pb.h"

namespace seawall::admission {

class Witness {
 public:
  /// What a gateway last left to each sibling.
  struct Will {
    NodeId gateway;
    std::uint32_t bequest = 0;
    std::uint64_t terms = 0;

    bool operator==(const Will&) const = default;
  };

  /// An earlier run may have made a grant just before `now`.
  Witness(const config::MeshConfig& config, Instant now) : started_(now) { reconfigure(config); }

  /// `run` tells one start of that gateway from another.
  Testimony handle(NodeId from, std::uint64_t run, const Renewal& renewal, Instant now);
  /// The permits that a sibling on those terms may have for kGrantTerm. None while the lease may be in use.
  std::uint32_t grant(NodeId silent, std::uint64_t terms, Instant now);
  /// Grants no more of gateways that `config` lacks, whose shares are divided anew.
  void reconfigure(const config::MeshConfig& config);

  /// A hand-over passes on all that it has heard, or an heir's restart would end its inheritance.
  void bequeath(Succession& succession) const;
  void succeed(const Succession& succession);

  [[nodiscard]] std::vector<Will> wills() const;
  /// It must be the very last that the earlier run heard, and counts as heard at this one's start.
  void recall(const Will& will);

  /// What that gateway last left to each sibling on these terms.
  [[nodiscard]] std::uint32_t bequest_of(NodeId gateway, std::uint64_t terms) const;

 private:
  struct Entry {
    std::uint64_t run = 0;
    Renewal renewal;
    Instant heard;
    Instant granted;
  };

  Instant started_;
  size_t nodes_ = 0;
  std::map<NodeId, Entry> entries_;
};

}  // namespace seawall::admission

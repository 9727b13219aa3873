// Divides one of a service's limits among the gateways of an origin, by what each needs.
//
// Each tells the others what it claims, which is never less than it holds or may use. It uses a claim only
// once they have all heard it, and only as far as theirs leave room. Of two that raise their claims at once,
// one at least sees the other's, so the parts never add up to more than the limit.
#pragma once

#include <deque>
#include <span>

#include "admission/cap.pb.h"
#include "admission/counts.hpp"
#include "admission/summary.hpp"

namespace seawall::admission {

class Division {
 public:
  struct Sibling {
    const Report::Claim* claim =
        nullptr;                  ///< Null if it does not divide this limit, or holds nothing any more.
    Instant has_heard;            ///< This gateway's report of that time.
    bool has_bequeathed = false;  ///< It is silent, and its share of the cap has been inherited.
  };
  struct Terms {
    int whole = 0;  ///< 0 for no limit.
    int home = 0;   ///< The even part, to which it keeps while any sibling does not answer.
    std::span<const Sibling> siblings;
    /// This gateway's among those that have not bequeathed, in an order on which all agree.
    size_t place = 0;
    int for_partners = 0;  ///< The places that its partners need, which go before all others.
  };

  /// Tells the shards their part. `held` counts the places that they hold at the moment.
  Portion update(const Terms& terms, Counts::Part& part, const std::function<int()>& held, int waiting,
                 Instant now);

  /// For the report that is sent at the time of the last update().
  [[nodiscard]] const Report::Claim& claim() const { return claim_; }

 private:
  struct Past {
    Instant time;
    int needed = 0;
    int claimed = 0;
  };

  /// The least that it has claimed in the report of that time and all later ones.
  [[nodiscard]] int claimed_since(Instant time) const;

  std::deque<Past> past_;
  Report::Claim claim_;
};

}  // namespace seawall::admission

// The permits that a gateway has of its silent siblings' shares (lease.hpp). It asks for them afresh each
// tick, so they go back by themselves once a sibling is heard again.
#pragma once

#include "admission/cap/witness.hpp"

namespace seawall::admission {

class Inheritance {
 public:
  /// Names in `renewal` the siblings whose bequests the gateway's own witness grants. No others count, since
  /// siblings can renew a lease without any other node.
  void ask(const LeaseTerms& terms, Witness& own_witness, Renewal& renewal, Instant now);
  void handle(NodeId from, const Testimony& testimony);
  /// What enough witnesses have granted until `then` at least.
  [[nodiscard]] Inherited granted_until(const LeaseTerms& terms, Instant then) const;

 private:
  struct Bequest {
    Instant first_asked;
    Inherited own;
    std::map<NodeId, Inherited> others;
  };

  std::map<NodeId, Bequest> bequests_;
};

}  // namespace seawall::admission

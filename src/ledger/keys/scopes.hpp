// Claims a request's key in each scope where an earlier attempt may be (config/key_scope.hpp).
#pragma once

#include "ledger/claim/claim.hpp"
#include "ledger/keys/key_editions.hpp"

namespace seawall::ledger {

/// A set of keys.
struct Scope {
  config::KeyScope rule;
  std::string account;
  bool always_claims = true;  ///< Otherwise a key is claimed here only if it is in use here.
  bool is_anothers = false;   ///< It is one of the edition's `others`.
  std::string other_key;      ///< If the request's key there is that of another header.
  Clash clash = Clash::any;
  /// Only after the claims have won. Of two requests that each read where the other claims, one then sees the
  /// other.
  bool is_read_last = false;

  bool operator==(const Scope& other) const {
    return rule.service == other.rule.service && account == other.account && other_key == other.other_key;
  }
};

/// Wherever an earlier attempt at the request may be, the present scope first. Nothing if the request must
/// be refused, as one of them, or its account there, is not known. Without `host`, all that any host can be
/// sought in.
std::optional<std::vector<Scope>> scopes_of(const KeyEditions::Edition& edition, const KeyedRequest& request,
                                            std::optional<std::string_view> host);

/// As Claimant::claim(), with one decision for all of them.
void claim_in_all_scopes(Claimant& claimant, const KeyedRequest& request,
                         std::function<void(Decision)> on_decision);

}  // namespace seawall::ledger

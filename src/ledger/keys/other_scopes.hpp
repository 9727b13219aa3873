// A client retries at its host name, wherever an edit of mesh.toml has made that lead. So a key is sought in
// the scopes of every recorded use that could take the request's host, at any address. The one exception is a
// service that still takes that host on a port of its own, with nothing to link the two.
#pragma once

#include "config/key_scope.hpp"
#include "ledger/keys/key_use.hpp"

namespace seawall::ledger {

/// Which requests with an equal key keep a request from running, the fewest first.
enum class Clash : std::uint8_t {
  same_host,      ///< As the next, but only those for its host.
  other_service,  ///< Not its own service's, which their own scopes tell apart by account.
  any,
};

/// Where another service may have stored the keys of some of this one's hosts, or this one under other
/// `key_headers`.
struct OtherScopes {
  KeyUse use;
  config::Clients clients;
  std::vector<config::Clients> successors;  ///< They have kept whichever of those hosts they get.
  /// None if accounts there go by a certificate that this service does not ask for. It must then refuse,
  /// or seek footprints if nothing shows that a host has moved.
  std::vector<config::KeyScope> scopes;
  bool is_near = false;        ///< The two services have had a port in common.
  bool always_claims = false;  ///< A gateway may still send those hosts there, and not know of this service.
  Clash clash = Clash::any;
  bool seeks_footprints = false;
  bool is_beside = false;  ///< A default service on the same port, from which only DNS can move a host.
  bool is_mutual = false;  ///< Each of the two only reads the other's scopes.

  /// For a host as from config::host_in().
  [[nodiscard]] bool may_hold(const std::string& host) const;
  [[nodiscard]] bool may_have_footprint(const std::string& host) const;
  [[nodiscard]] bool may_hold_any_of(const config::Clients& seeker) const;
  /// Whether it makes `seeker` refuse any host.
  [[nodiscard]] bool refuses(const config::Clients& seeker) const;
};

/// For requests that are read by `use`, at a gateway whose services now have the uses `present`.
std::vector<OtherScopes> find_other_scopes(const Uses& record, const Uses& present, const ParsedUse& seeker);

/// For an operator: which requests `use` refuses for want of a certificate, and the remedy.
std::string describe_refusal(const OtherScopes& other, const KeyUse& use);

}  // namespace seawall::ledger

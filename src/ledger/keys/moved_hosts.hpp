// A name that is added beside a default service, or removed there, may take clients from one service to the
// other. No config shows whether it does. So for as long as the record has the other service's use of that
// name, its requests' keys are sought in that service's scope too.
#pragma once

#include "config/key_scope.hpp"
#include "ledger/keys/key_use.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class MovedHosts {
 public:
  MovedHosts() = default;
  /// `scope` is the present one of `use`.
  MovedHosts(const KeyRecord& record, const KeyUse& use, const config::KeyScope& scope);

  /// The other services' scopes in which an earlier attempt may be. Nothing if the request's account in one
  /// of them is not known, so that it must be refused.
  [[nodiscard]] std::optional<std::vector<Scope>> scopes_of(const KeyedRequest& request) const;

 private:
  struct Source {
    config::Clients clients;
    std::optional<config::KeyScope> scope;
    bool is_in_use = false;  ///< Some gateway may still give it these hosts.
  };

  std::vector<Source> sources_;
};

}  // namespace seawall::ledger

// From what an operator says of a request to the keys that it may be stored under.
#pragma once

#include "config/key_scope.hpp"
#include "http/api.hpp"
#include "ledger/keys/key_editions.hpp"
#include "ledger/keys/keyring.hpp"

namespace seawall::ledger {

/// The field NAME, or NAME_base64, since JSON carries only UTF-8. Throws InputError.
std::optional<std::string> bytes_in(const http::Json& fields, const std::string& name);

struct NamedKey {
  struct Place {
    Key key;
    std::string service;
    bool is_anothers = false;  ///< Of another service, whose own clients may use the same key.
    /// Its scope does not tell this account from others, and the operator has not named its account there.
    bool is_shared = false;
    bool repeats_lost = false;
  };

  std::vector<Place> places;               ///< Wherever a retry would look, the present scope first.
  std::string present_scope;               ///< As in KeyUse.
  std::vector<std::string> host_bindings;  ///< One for each Host that is known to lead to the service.
  std::string doubt;                       ///< Why it may be in use although no place has it, or empty.
  bool may_lack_places = false;            ///< As other gateways store each key in a further scope.
};

/// By the fields service, key, host, account and former_account. Throws InputError.
NamedKey find_key(const config::MeshConfig& mesh, const KeyEditions& editions, const Keyring& keyring,
                  const http::Json& fields);

/// Whether several of the service's accounts were one by its former_ lines.
bool had_wider_accounts(const std::vector<config::KeyScope>& scopes);

}  // namespace seawall::ledger

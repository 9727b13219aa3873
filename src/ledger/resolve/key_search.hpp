// From what an operator says of a request to the keys that it may be stored under.
#pragma once

#include "config/key_scope.hpp"
#include "http/api.hpp"
#include "ledger/keys/keyring.hpp"

namespace seawall::ledger {

/// The field NAME, or NAME_base64, since JSON carries only UTF-8. Throws InputError.
std::optional<std::string> bytes_in(const http::Json& fields, const std::string& name);

struct NamedKey {
  std::vector<Key> keys;       ///< In the present scope, and in the former one if that makes another.
  bool lacks_account = false;  ///< The service has accounts, and none was given.
  /// The former scope does not tell this account from others, and the operator has not named its account.
  bool is_former_shared = false;
};

/// By the fields service, key, account and former_account. Throws InputError.
NamedKey find_key(const config::MeshConfig& mesh, const Keyring& keyring, const http::Json& fields);

/// Whether several of the service's accounts were one by its former_ lines.
bool had_wider_accounts(const std::vector<config::KeyScope>& scopes);

}  // namespace seawall::ledger

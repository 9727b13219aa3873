// Turns a client's request head into the one that the application gets, and reads off what the ledger needs.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "proxy/http/message.hpp"
#include "proxy/io/tls.hpp"
#include "proxy/outcomes.hpp"

namespace seawall::proxy {

/// What the gateway knows for certain about a request's connection.
struct Sender {
  IpAddress address;
  Endpoint service;
  bool uses_tls = false;
  std::optional<ClientCertificate> certificate;
};

/// Checks the target and Host, removes what only the gateway may say about a client, and says it.
std::optional<Refusal> prepare_request(Head& head, const Sender& sender);

struct RetryKey {
  std::string key;
  std::string account;     ///< Whose key it is. A new token does not change this.
  std::string credential;  ///< What the client proved itself with. Only the same can read the stored answer.
};

/// False if the head has an Idempotency-Key that cannot be used.
bool has_valid_key_or_none(const Head& head);
std::optional<RetryKey> retry_key(const Head& head, const Sender& sender, std::string_view account_header);

}  // namespace seawall::proxy

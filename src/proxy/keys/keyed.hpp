#pragma once

#include <string>

namespace seawall::proxy {

/// What the ledger is told about a request that has an idempotency key. See ledger::KeyedRequest.
struct Keyed {
  std::string key;
  std::string account;
  std::string credential;  ///< A digest of the fields that must be equal.
  std::string method;
  std::string target;
  std::string body_digest;
  std::string host;
  std::string former_service;  ///< Empty unless keys are claimed in a former scope too.
  std::string former_account;

  bool operator==(const Keyed&) const = default;
};

}  // namespace seawall::proxy

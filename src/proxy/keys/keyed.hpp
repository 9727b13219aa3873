#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "ledger/request.hpp"

namespace seawall::proxy {

/// What the ledger is told about a request that has an idempotency key. See ledger::KeyedRequest.
struct Keyed {
  std::string key;
  std::string account;
  std::string credential;  ///< A digest of the fields that must be equal, and without any, of the address.
  std::string method;
  std::string target;
  std::string body_digest;
  std::string host;
  std::string fields;
  std::uint64_t edition = 0;                     ///< Of the settings that made this.
  std::vector<std::string> earlier_credentials;  ///< As they were under earlier settings.
  std::string cookies;
  bool may_seek_challenge = false;
  std::vector<ledger::KeyHolder> holders;
  std::string earlier_body_digest;

  /// Where a declining redirect to this request is kept.
  [[nodiscard]] std::string trace_key() const;
  bool operator==(const Keyed&) const = default;
};

}  // namespace seawall::proxy

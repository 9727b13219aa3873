// Every identity by which an application may know a request's client.
#pragma once

#include "gateway/shard/request_traits.hpp"

namespace seawall::gateway {

/// One credential or certificate, in digests.
struct Account {
  std::uint64_t as_sent = 0;
  std::uint64_t allowance = 0;  ///< The same for all its spellings. Zero if it tells no client from another.
  bool is_proof = true;         ///< A certificate's subject is no secret, so in a header it proves nothing.
  /// A rule holds only a digest, of whichever spelling its operator had.
  std::vector<std::uint64_t> other_spellings;

  [[nodiscard]] bool may_be(std::uint64_t digest) const {
    return as_sent == digest || std::ranges::count(other_spellings, digest) > 0;
  }
};

std::vector<Account> accounts_of(const proxy::Query& query, const TraitKey& key);

}  // namespace seawall::gateway

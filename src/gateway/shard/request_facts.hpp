// A request as rules see it. Applications differ in which credential they believe and in how they read a
// path, so a request has a set of each. A rule that refuses needs any of them to match, and one that allows
// must not be won by a decoy.
#pragma once

#include <absl/container/inlined_vector.h>

#include "gateway/shard/request_accounts.hpp"
#include "rules/request_match.hpp"

namespace seawall::gateway {

/// A view of its arguments. What takes work is found once, and only if a rule asks.
class RequestFacts {
 public:
  struct Condition : rules::RequestCondition {
    explicit Condition(const RequestCondition& written);

    Prefix source;
    std::uint64_t account = 0;
  };
  using Digests = absl::InlinedVector<std::uint64_t, 4>;

  /// `restricted_accounts` are those that some rule drops or limits.
  RequestFacts(const proxy::Query& query, const TraitKey& key,
               std::span<const std::uint64_t> restricted_accounts);

  bool meet(const Condition& condition, bool allows);
  /// The request spends the allowance of each. A zero stands for no value, or too many.
  Digests digests_of(const rules::RequestField& per);

 private:
  [[nodiscard]] bool was_sent(const auto& is_wanted) const {
    return std::ranges::any_of(kept_, is_wanted) || std::ranges::any_of(removed_, is_wanted);
  }
  [[nodiscard]] bool has_method(std::string_view pattern, bool allows) const;
  [[nodiscard]] bool has_header(std::string_view name, std::string_view pattern, bool allows) const;
  [[nodiscard]] bool lacks_header(std::string_view name, bool allows) const;
  [[nodiscard]] std::uint64_t digest_of_header(std::string_view name) const;
  bool has_account(std::uint64_t wanted, bool allows);
  const std::vector<Account>& accounts();
  const std::vector<std::string>& paths();

  const proxy::Query& query_;
  const TraitKey& key_;
  std::span<const std::uint64_t> restricted_accounts_;
  std::span<const proxy::Field> kept_;  // with the next, all that the client sent
  std::span<const proxy::Field> removed_;
  std::optional<std::vector<Account>> accounts_;
  std::optional<std::vector<std::string>> paths_;
};

}  // namespace seawall::gateway

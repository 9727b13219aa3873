// Reads a request's traits: as digests, for every request, and as text, for the few that are shown.
#pragma once

#include "admission/fairness/traits.hpp"
#include "identity/account_key.hpp"
#include "proxy/worker/ticket.hpp"

namespace seawall::gateway {

/// All gateways have the same. Without it, a digest gives no way to test a guess at a credential.
class TraitKey {
 public:
  TraitKey() = default;
  explicit TraitKey(const identity::AccountKey& key) : key_(key) {}

  [[nodiscard]] std::uint64_t digest(std::string_view text) const;
  /// The digest of a credential, without a scheme such as "Bearer", which can be spelt in many ways.
  [[nodiscard]] std::uint64_t account_of(std::string_view credential) const {
    return digest(without_scheme(credential));
  }
  static std::string_view without_scheme(std::string_view credential);

 private:
  identity::AccountKey key_{};
};

/// A view of its two arguments.
class RequestTraits final : public admission::TraitTexts {
 public:
  RequestTraits(const TraitKey& key, const proxy::Query& query) : key_(key), query_(query) {}

  /// It allocates nothing.
  [[nodiscard]] admission::Traits digests() const;
  /// A credential's is its digest, in hex. Empty for a trait that the request lacks, or that admission sets.
  [[nodiscard]] std::string text_of(admission::Trait trait) const override;

 private:
  const TraitKey& key_;
  const proxy::Query& query_;
};

}  // namespace seawall::gateway

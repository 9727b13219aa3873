// One service's rules for idempotency keys: which requests have one, whose it is, which repeats may read the
// stored answer, and which answers leave the key unused. docs/integrating/keys.md gives them in words.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proxy/http/request.hpp"
#include "proxy/keys/keyed.hpp"
#include "proxy/worker.pb.h"

namespace seawall::proxy {

class KeyPolicy {
 public:
  explicit KeyPolicy(const wire::KeySettings& settings = {});

  /// For a head as the client sent it. True if its key is empty, repeated, too long or meant for one hop.
  [[nodiscard]] bool has_bad_key(const Head& request) const;
  [[nodiscard]] bool has_key(const Head& request) const { return key_field(request) != nullptr; }
  /// Without its quotes. Empty if it has none.
  [[nodiscard]] std::string_view key_of(const Head& request) const;
  /// For a head that has a key, as the application will get it, and the fields that it has lost on the way.
  [[nodiscard]] Keyed describe(const Head& request, const Sender& sender, std::string body_digest,
                               std::span<const Field> removed = {}) const;
  /// Stands for the account that its key belongs to. Empty without a key, or if the service has no accounts.
  [[nodiscard]] std::string key_account_of(const Head& request, const Sender& sender) const;
  /// The first field that holds a credential, or else the certificate's subject. Empty without either.
  [[nodiscard]] std::string_view credential_of(const Head& request, const Sender& sender) const;
  [[nodiscard]] std::span<const std::string> credential_fields() const { return credential_fields_; }
  /// Whether a trailer could hold a key, an account or a credential. Some servers add trailers to the head.
  [[nodiscard]] bool belongs_in_head(const Field& trailer) const;
  /// Whether the application says by this answer that it did not carry the request out.
  [[nodiscard]] bool declines(const Head& answer) const;

 private:
  using Names = std::span<const std::string_view>;

  struct AccountRule {
    std::vector<std::string> fields;
    bool ignores_subject = false;

    /// `holder` names the client's certificate, or is empty.
    [[nodiscard]] std::string of(const Head& request, const std::string& holder) const;
    /// Whether the request has an account that is more than a placeholder.
    [[nodiscard]] bool names_client(const Head& request) const;
  };

  /// The first of the key fields that the request has, or null if it does not concern the ledger.
  [[nodiscard]] const std::string* key_field(const Head& request) const;
  /// Once its account and holders are set.
  void set_credentials(Keyed& keyed, const Head& request, const Sender& sender, std::string_view key_field,
                       std::span<const Field> removed) const;
  [[nodiscard]] std::vector<std::string> earlier_digests(const Head& request, std::string_view key_field,
                                                         std::span<const Field> removed) const;
  /// Both go by the varying fields less `unlisted`.
  [[nodiscard]] std::string digest_of_fields(const Head& request, std::string_view key_field,
                                             Names unlisted) const;
  [[nodiscard]] bool may_vary(const Field& field, Names unlisted) const;

  std::vector<std::string> key_fields_;
  AccountRule account_;
  std::string former_service_;
  AccountRule former_account_;
  std::uint64_t edition_;
  std::vector<std::string> varying_fields_;
  std::vector<std::string> credential_fields_;
  std::vector<int> declining_;
  std::vector<int> declining_with_retry_after_;
};

/// Such a request changes nothing, so its key is ignored.
bool is_safe_method(std::string_view method);

}  // namespace seawall::proxy

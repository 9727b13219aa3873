// A gateway's part in key_use.hpp. Each reload may bring a new edition of a service's settings, and a shard
// goes on with the old one for requests that it has begun, or for all if the reload fails there. So a request
// says by which it was read, and is judged by that.
#pragma once

#include <map>

#include "base/time.hpp"
#include "config/mesh_config.hpp"
#include "ledger/claim/ticket.hpp"
#include "ledger/keys/other_scopes.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class KeyEditions {
 public:
  /// What the record says about an edition's hosts.
  struct Relations {
    std::vector<OtherScopes> others;
    /// While it awaits the record, it takes keys only for the hosts of these, if there are any. Another
    /// gateway may have given any other host to a service that this one has never heard of.
    Uses recorded;
    Uses own_recorded;  ///< Those of them for which other gateways read its scope.
  };

  struct Edition : ParsedUse {
    const KeyEditions* editions = nullptr;
    std::vector<config::KeyScope> scopes;          ///< The present one first.
    std::set<std::string, std::less<>> own_names;  ///< Its name, and a former one that no other service has.
    OriginId origin;                               ///< Whose applications it sends to.
    bool repeat_lost = false;
    bool stable_certificate_names = false;
    bool is_present = false;
    bool conflicts = false;
    bool was_used = false;
    mutable UseMark mark;
    bool awaits_record = true;  ///< It may have stored keys, and the record does not say so yet.
    bool fits_record = false;   ///< It was in conflict with no entry at the last review.
    Instant in_use_until;
    mutable std::optional<Relations> known_relations;

    /// They are worked out when first needed, and last until version() changes.
    [[nodiscard]] const Relations& relations() const;
    /// What a claim under that service's name records. Under another's it is no origin's id, so that
    /// `repeat_lost` never sends one service's request to the other's application.
    [[nodiscard]] OriginId origin_under(std::string_view service) const;
    /// What a gateway of that origin records under another service's name.
    [[nodiscard]] OriginId guest_at(OriginId sender) const;
  };

  /// What this gateway knows of its secret. It counts only while the record is empty, as it is after an
  /// upgrade.
  enum class Evidence : std::uint8_t {
    awaited,
    lacking,  ///< There are keys, and nothing to try it on.
    against,
    enough,
  };

  explicit KeyEditions(std::uint64_t secret) : secret_(secret) {}
  KeyEditions(const KeyEditions&) = delete;

  /// Throws Error if these settings would make it refuse requests that it takes now.
  void check(const config::MeshConfig& mesh) const;
  void configure(const config::MeshConfig& mesh, const std::string& origin);
  void follow(const KeyRecord& record);
  /// Evidence that is enough stays so.
  void weigh(Evidence evidence);
  /// One key that is found does not outweigh an answer that the secret cannot open.
  void note_found_key() {
    if (evidence_ != Evidence::against) weigh(Evidence::enough);
  }

  /// Null if the request must be refused. An edition is never deleted.
  const Edition* admit(const KeyedRequest& request);
  /// Null if no such service uses the ledger.
  [[nodiscard]] const Edition* find_present(std::string_view service) const;
  [[nodiscard]] std::vector<KeyUse> present_uses() const;
  [[nodiscard]] const KeyRecord& record() const { return record_; }
  /// Whether other gateways have gone on to a scope that this edition lacks, and keep its own as their
  /// former.
  [[nodiscard]] bool is_behind(const Edition& edition) const;
  /// Changes whenever any edition's relations may have.
  [[nodiscard]] std::uint64_t version() const { return version_; }
  /// Those that have admitted a request since the last call. The supervisor notes the uses of all owners.
  std::vector<std::uint64_t> take_used();
  void note_use(std::uint64_t edition, Instant now);
  [[nodiscard]] std::vector<KeyUse> in_use(Instant now) const;

  /// Its secret enters the record only if the ledger has no keys, or an operator forces it.
  [[nodiscard]] bool is_in_doubt() const {
    return !editions_.empty() && record_.entries().empty() && evidence_ != Evidence::enough;
  }
  [[nodiscard]] bool has_proof() const { return evidence_ == Evidence::enough; }
  [[nodiscard]] bool lacks_evidence() const { return is_in_doubt() && evidence_ == Evidence::lacking; }
  [[nodiscard]] bool has_other_secret() const;
  /// Why requests are refused under the present settings, or empty.
  [[nodiscard]] const std::string& objection() const { return objection_; }
  /// Why the requests for some hosts are, or empty.
  [[nodiscard]] std::string refused_hosts() const;

 private:
  [[nodiscard]] KeyUse use_of(const config::MeshConfig& mesh, const config::Service& service) const;
  /// With this gateway's own uses that the controllers have yet to enter.
  [[nodiscard]] Uses whole_record() const;
  [[nodiscard]] Uses present_editions() const;
  [[nodiscard]] Relations relate(const Edition& edition) const;
  /// `added` are the record's entries that are new since the last review.
  void review(const Uses& added = {});

  std::uint64_t secret_;
  Evidence evidence_ = Evidence::awaited;
  KeyRecord record_;
  std::vector<ParsedUse> entries_;             ///< Of the record.
  std::map<std::uint64_t, Edition> editions_;  ///< By config::key_edition().
  std::string objection_;
  std::uint64_t version_ = 0;
};

}  // namespace seawall::ledger

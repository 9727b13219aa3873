// Turns requests into what voters may see. All gateways share one secret, which voters do not need: a
// ledger's disk alone shows no key, body, credential or answer, and gives no way to test a guess at one.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/files.hpp"
#include "ledger/keys/key.hpp"
#include "ledger/request.hpp"

namespace seawall::ledger {

class Keyring {
 public:
  using Secret = std::array<std::uint8_t, 32>;

  explicit Keyring(const Secret& secret);
  /// From a file of 64 hex digits. Throws InputError.
  static Keyring load(const Path& file);

  [[nodiscard]] const Secret& secret() const { return secret_; }
  /// Tells one secret from another, and shows nothing of it.
  [[nodiscard]] std::uint64_t fingerprint() const;
  [[nodiscard]] Key key_of(const KeyedRequest& request) const;
  /// Where the request that follows a redirect is stored, since the redirect holds the key itself.
  [[nodiscard]] Key key_after_redirect(const Key& key) const;
  /// Where a record names the first step of the chain that leads to this key. A hash cannot be walked back.
  [[nodiscard]] Key way_back_from(const Key& key) const;
  /// See footprint.hpp.
  [[nodiscard]] Key footprint_of(std::string_view binding) const;
  /// Identifies the request's content, and apart from that its credential.
  [[nodiscard]] std::string binding_of(const KeyedRequest& request) const;
  static bool same_content(std::string_view binding, std::string_view other);
  static bool same_host(std::string_view binding, std::string_view other);
  /// Whether they differ in the host, and in the method, target or body too.
  static bool are_unrelated(std::string_view binding, std::string_view other);
  static bool same_credential(std::string_view binding, std::string_view other);
  static bool has_account(std::string_view binding);
  /// False for a binding from the first release, which covered no host and only some fields. Nothing shows
  /// that a repeat is from the same client, so its answer is never replayed.
  static bool covers_all_fields(std::string_view binding);

  /// The same for one request's entries in two scopes, and for no others.
  static std::string request_of(const Key& key, std::string_view binding);

  std::string seal(const Key& key, std::string_view binding, std::string_view answer);
  /// Nothing unless it was sealed for this key and this whole binding.
  [[nodiscard]] std::optional<std::string> open(const Key& key, std::string_view binding,
                                                std::string_view sealed) const;

  /// What an operator needs to find a request in the application's records. It goes with every claim.
  struct Note {
    std::uint32_t unix_s = 0;
    std::string service;
    std::string key;
    std::string account;  ///< Its first 512 bytes.
  };
  std::string seal_note(const Key& key, const KeyedRequest& request, std::uint32_t unix_s);
  [[nodiscard]] std::optional<Note> open_note(const Key& key, std::string_view sealed) const;

 private:
  using Digest = std::array<std::uint8_t, 16>;
  [[nodiscard]] Digest hash(std::initializer_list<std::string_view> parts) const;

  Secret secret_;
  Secret hash_secret_{};
  Secret answer_secret_{};
  Secret note_secret_{};
  std::array<std::uint8_t, 24> nonce_{};  ///< Starts at random, and counts.
};

}  // namespace seawall::ledger

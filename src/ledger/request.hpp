// What the proxy tells the ledger about a request, and what the ledger can say back.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace seawall::ledger {

struct Holds;

constexpr size_t kMaxKeyCharacters = 255;
constexpr size_t kMaxKeyBytes = 4 * kMaxKeyCharacters;
/// A longer answer reaches its client but is not stored; a repeat gets Verdict::answer_withheld.
constexpr size_t kMaxStoredBodyBytes = size_t{1} << 20;
/// With its head, its trailers and where it leads.
constexpr size_t kMaxAnswerBytes = kMaxStoredBodyBytes + (size_t{256} << 10);

/// A character of UTF-8 counts once.
inline bool has_length_of_key(std::string_view key) {
  size_t characters = 0;
  for (const char byte : key) characters += (byte & 0xc0) != 0x80 ? 1 : 0;
  return !key.empty() && key.size() <= kMaxKeyBytes && characters <= kMaxKeyCharacters;
}

/// A client may put its key in quotes, which are no part of it.
inline std::string_view without_quotes(std::string_view key) {
  return key.size() > 1 && key.starts_with('"') && key.ends_with('"') ? key.substr(1, key.size() - 2) : key;
}

/// A name by which a client's certificate may hold keys.
struct KeyHolder {
  std::string name;
  bool always_claims = true;  ///< Otherwise a key is claimed under it only if it is in use there.
  std::string public_key;     ///< Only the first name has it.

  bool operator==(const KeyHolder&) const = default;
};

/// The views need only last for the call. None of this is stored in the clear.
struct KeyedRequest {
  std::string_view service;
  std::string_view key;  ///< The Idempotency-Key, without surrounding quotes.
  /// Whose key it is, in a form that outlives a token: the client certificate's names, or the value of the
  /// header that `account_header` names. If empty, all clients of the service share one set of keys.
  std::string_view account;
  /// All that may show who is asking, which is nearly every field, or a digest of that. It does not make a
  /// key new, and only the same credential can read the stored answer.
  std::string_view credential;
  std::string_view method;
  std::string_view target;
  std::string_view body;  ///< The decoded body, or a digest of it if that is how the proxy always passes it.
  std::string_view host;
  /// Lines of `name:value`, with names in lower case. They give its account in other scopes.
  std::string_view fields;
  /// config::key_edition() of the settings by which it was read and will be sent, or 0 for the present ones.
  std::uint64_t edition = 0;
  bool is_partial = false;  ///< `body` covers only its start.
  /// What `credential` would have been under earlier settings, by which more fields had to be equal.
  std::vector<std::string_view> earlier_credentials;
  std::string_view cookies;  ///< Only for Destination.
  /// It has neither a body nor a password, like a first try that only fetches a challenge.
  bool may_seek_challenge = false;
  /// It claims nothing. Its verdict is `mismatch` only if nothing holds the key.
  bool only_looks = false;
  /// Each name of its certificate, and then the subject alone, which releases up to 0.3.0 used.
  std::vector<KeyHolder> holders;
  std::string_view earlier_body;  ///< What `body` was up to 0.4.0, if that differs.
  std::shared_ptr<Holds> holds;   ///< If given, it counts this request's claims.
  /// It has followed a redirect in another scope, so here it may follow the last one, wherever that leads.
  bool extends_chain = false;

  bool operator==(const KeyedRequest&) const = default;
};

enum class Verdict : std::uint8_t {
  proceed,          ///< The key is ours. Take a permit and send the request.
  replay,           ///< Answer with the stored copy.
  running,          ///< 409: an earlier attempt has not finished. Close the connection after it.
  outcome_lost,     ///< 409: an earlier attempt may have reached the application. Close likewise.
  answer_withheld,  ///< 409: this client was answered, under another credential or at too great a length.
  mismatch,         ///< 422: the key was used for another method, host, target or body.
  unavailable,      ///< 503 with Retry-After: no majority, or the ledger is full. Holds tells of the key.
  in_use,           ///< 409: a request with another credential was answered, and nothing says whose it was.
  run_elsewhere,    ///< The outcome is lost, but the origin that had the request knows its key and can repeat
                    ///< it.
  off_chain,        ///< 409: as `mismatch`, but the other request may have redirected this one's client.
};
constexpr size_t kVerdictCount = 10;

std::string_view to_string(Verdict verdict);

/// The status of a stored answer, or nothing if it cannot be replayed.
using ReadStatus = std::function<std::optional<int>(const std::string&)>;

/// The client is to send the same request, with the same key, to another place.
inline bool is_redirect(std::optional<int> status) {
  return status == 307 || status == 308;
}

/// After 301 and 302 clients send it again too, unless it is a POST.
inline bool may_be_followed(std::optional<int> status) {
  return status == 301 || status == 302 || is_redirect(status);
}

/// Some clients, such as `curl -L -X POST`, keep the method and the key even after a 303.
inline bool sends_elsewhere(std::optional<int> status) {
  return status == 303 || may_be_followed(status);
}

/// What can show that a request follows a redirect.
struct Destination {
  std::string host;
  std::string target;
  std::string cookies;
  bool may_be_retry = false;  ///< As the redirect before this one in the chain has said.
};

/// What a stored redirect means for another request with its key.
struct Redirect {
  bool is_followed = false;
  /// Of this step or an earlier one, to which a later redirect may lead back.
  bool may_be_retry = false;
  /// An answer in its place that any credential may read, or empty.
  std::string for_anyone;
  /// Any answer may say this: its request followed a redirect, which another scope may have stored.
  bool is_to_a_follower = false;
};
using ReadRedirect = std::function<Redirect(const std::string&, const Destination&)>;

/// Such an answer may have come from a proxy before the application, so an operator may set it aside. Any
/// other shows that the request ran.
inline bool is_failure(std::optional<int> status) {
  return status >= 400 || is_redirect(status);
}

}  // namespace seawall::ledger

#include "proxy/keys/credentials.hpp"

#include <absl/strings/escaping.h>
#include <openssl/asn1.h>

#include <algorithm>
#include <array>

#include "base/bytes.hpp"

namespace seawall::proxy {
namespace {

/// Words that name a credential, or say that there is none. None follows another that it begins with.
constexpr auto kEmptyWords = std::to_array<std::string_view>(
    {"0000",  "access", "anonymous", "api",   "auth",  "basic",   "bearer",    "digest",    "dpop",  "empty",
     "false", "guest",  "here",      "jwt",   "key",   "missing", "nan",       "negotiate", "nil",   "none",
     "ntlm",  "null",   "oauth2",    "oauth", "token", "true",    "undefined", "unknown",   "unset", "your"});

bool is_empty_word(std::string_view word) {
  while (!word.empty()) {
    const auto* start = std::ranges::find_if(
        kEmptyWords, [&](std::string_view one) { return starts_ignoring_case(word, one); });
    if (start == kEmptyWords.end()) return false;
    word.remove_prefix(start->size());
  }
  return true;
}

/// A template that was not filled in, or the likes of "[object Object]".
bool is_in_brackets(std::string_view text) {
  return std::ranges::any_of(std::to_array<std::string_view>({"{}", "<>", "[]"}), [&](std::string_view pair) {
    return text.ends_with(pair[1]) && text.find(pair[0]) != std::string_view::npos;
  });
}

/// Punctuation, the names of parameters and empty words are the same for every client.
bool has_own_word(std::string_view text) {
  const auto is_letter = [](char c) { return absl::ascii_isalnum(c) || !absl::ascii_isascii(c); };
  for (const auto* at = text.begin(); (at = std::find_if(at, text.end(), is_letter)) != text.end();) {
    const std::string_view word(at, std::find_if_not(at, text.end(), is_letter));
    const std::string_view rest(word.end(), text.end());
    const bool is_name = rest.size() > 1 && rest[0] == '=' && (rest[1] == '"' || is_letter(rest[1]));
    if (!is_name && !is_empty_word(word)) return true;
    at = word.end();
  }
  return false;
}

}  // namespace

bool is_usual_credential(const Field& field) {
  return std::ranges::any_of(kUsualCredentials, [&](std::string_view name) { return field.is(name); });
}

bool holds_token(const Field& field) {
  const std::string_view value = field.value;
  if (is_in_brackets(value)) return false;
  const std::string_view scheme = value.substr(0, value.find_first_of(" \t"));
  const size_t start = value.find_first_not_of(" \t", scheme.size());
  if (!field.is("Authorization") || start == std::string_view::npos) return has_own_word(value);
  const std::string_view text = value.substr(start);
  std::string pair;
  const bool is_encoded =
      same_ignoring_case(scheme, "Basic") && absl::Base64Unescape({text.data(), text.size()}, &pair);
  return has_own_word(is_encoded ? pair : text);
}

// To decode the whole certificate would cost more than the rest of the request.
std::string_view public_key_in(std::string_view certificate) {
  // Two sequences enclose it, and those of the algorithm, issuer, validity and subject come before it.
  constexpr int kEnclosing = 2;
  constexpr int kPlace = kEnclosing + 5;
  const std::uint8_t* const start = as_bytes(certificate).data();
  const std::uint8_t* const end = start + certificate.size();
  int sequences = 0;
  for (const std::uint8_t* at = start; at < end;) {
    long size = 0;
    int tag = 0;
    int kind = 0;
    if ((ASN1_get_object(&at, &size, &tag, &kind, end - at) & ~V_ASN1_CONSTRUCTED) != 0) break;
    if (kind == V_ASN1_UNIVERSAL && tag == V_ASN1_SEQUENCE && ++sequences == kPlace)
      return certificate.substr(at - start, size);
    if (sequences > kEnclosing || tag != V_ASN1_SEQUENCE) at += size;
  }
  return {};
}

}  // namespace seawall::proxy

#include "proxy/keys/credentials.hpp"

#include <openssl/asn1.h>

#include <algorithm>
#include <array>

#include "base/bytes.hpp"

namespace seawall::proxy {

bool is_usual_credential(const Field& field) {
  return std::ranges::any_of(kUsualCredentials, [&](std::string_view name) { return field.is(name); });
}

bool holds_token(const Field& field) {
  static constexpr auto kPlaceholders = std::to_array<std::string_view>(
      {"", "Bearer", "Basic", "Token", "null", "undefined", "none", "nil", "anonymous", "Og==" /* ":" */});
  const std::string_view last_word =
      std::string_view(field.value).substr(field.value.find_last_of(" \t") + 1);
  return std::ranges::none_of(kPlaceholders,
                              [&](std::string_view word) { return same_ignoring_case(word, last_word); });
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

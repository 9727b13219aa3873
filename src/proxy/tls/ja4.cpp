// The hello is read here, since OpenSSL 3.0 lists only the extensions that it knows.
#include "proxy/tls/ja4.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <vector>

#include "proxy/keys/digests.hpp"

namespace seawall::proxy {
namespace {

using Codes = std::vector<std::uint16_t>;

/// The codes that RFC 8701 has clients pick at random.
bool is_grease(std::uint16_t code) {
  return (code & 0x0f0f) == 0x0a0a && code >> 8 == (code & 0xff);
}

/// It gives what there is, and then nothing.
struct Reader {
  std::string_view rest;

  std::string_view take(size_t count) {
    const std::string_view taken = rest.substr(0, count);
    rest.remove_prefix(taken.size());
    return taken;
  }
  std::uint16_t number(size_t bytes) {
    std::uint16_t value = 0;
    for (const char byte : take(bytes)) value = value << 8 | static_cast<std::uint8_t>(byte);
    return value;
  }
  Reader vector(size_t length_bytes) { return {take(number(length_bytes))}; }
  Codes codes() {
    Codes all;
    while (!rest.empty()) all.push_back(number(2));
    std::erase_if(all, is_grease);
    return all;
  }
};

std::string list_of(const Codes& codes) {
  std::string list;
  for (const std::uint16_t code : codes)
    absl::StrAppend(&list, list.empty() ? "" : ",", absl::Hex(code, absl::kZeroPad4));
  return list;
}

std::string short_digest_of(const std::string& text) {
  constexpr size_t kBytes = 6;
  return absl::BytesToHexString(text.empty() ? std::string(kBytes, '\0') : digest_of(text).substr(0, kBytes));
}

std::string name_of_version(std::uint16_t version) {
  if (version >= TLS1_VERSION && version <= TLS1_3_VERSION) return fmt::format("1{}", version - TLS1_VERSION);
  return version == SSL3_VERSION ? "s3" : "00";
}

std::string ends_of(std::string_view protocol) {
  if (protocol.empty()) return "00";
  if (absl::ascii_isalnum(protocol.front()) && absl::ascii_isalnum(protocol.back()))
    return {protocol.front(), protocol.back()};
  return fmt::format("{:x}{:x}", protocol.front() >> 4 & 15, protocol.back() & 15);
}

}  // namespace

Ja4::Ja4(std::string_view hello) {
  Reader reader{hello};
  reader.take(SSL3_HM_HEADER_LENGTH);
  std::uint16_t version = reader.number(2);
  reader.take(SSL3_RANDOM_SIZE);
  reader.vector(1);  // the session
  Codes ciphers = reader.vector(2).codes();
  reader.vector(1);  // compression

  Codes extensions;
  Codes signatures;
  std::string_view protocol;
  for (Reader list = reader.vector(2); !list.rest.empty();) {
    const std::uint16_t type = list.number(2);
    Reader body = list.vector(2);
    if (!is_grease(type)) extensions.push_back(type);
    if (type == TLSEXT_TYPE_signature_algorithms) signatures = body.vector(2).codes();
    if (type == TLSEXT_TYPE_application_layer_protocol_negotiation) protocol = body.vector(2).vector(1).rest;
    if (type != TLSEXT_TYPE_supported_versions) continue;
    if (const Codes versions = body.vector(1).codes(); !versions.empty())
      version = std::ranges::max(versions);
  }

  constexpr size_t kMostCounted = 99;
  const size_t extension_count = std::min(extensions.size(), kMostCounted);
  const bool names_server = std::erase(extensions, TLSEXT_TYPE_server_name) > 0;
  std::erase(extensions, TLSEXT_TYPE_application_layer_protocol_negotiation);
  std::ranges::sort(ciphers);
  std::ranges::sort(extensions);
  fmt::format_to_n(
      text_.data(), text_.size(), "t{}{}{:02}{:02}{}_{}_{}", name_of_version(version),
      names_server ? 'd' : 'i', std::min(ciphers.size(), kMostCounted), extension_count, ends_of(protocol),
      short_digest_of(list_of(ciphers)),
      short_digest_of(list_of(extensions) + (signatures.empty() ? "" : "_" + list_of(signatures))));
}

}  // namespace seawall::proxy

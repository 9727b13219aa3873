// The hello is read here, since OpenSSL 3.0 lists only the extensions that it knows.
#include "proxy/tls/ja4.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <span>
#include <vector>

#include "proxy/tls/wire.hpp"

namespace seawall::proxy {
namespace {

using Codes = std::vector<std::uint16_t>;

Codes codes_in(WireReader list) {
  Codes all;
  while (!list.empty()) all.push_back(list.number(2));
  std::erase_if(all, is_grease);
  return all;
}

std::string list_of(const Codes& codes) {
  return fmt::format("{:04x}", fmt::join(codes, ","));
}

std::string digest_of(const std::string& text) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  if (!text.empty()) SHA256(reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(6), ""));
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
  bool is_cut = false;
  WireReader reader(hello, is_cut);
  reader.take(SSL3_HM_HEADER_LENGTH);
  std::uint16_t version = reader.number(2);
  reader.take(SSL3_RANDOM_SIZE);
  reader.vector(1);  // the session
  Codes ciphers = codes_in(reader.vector(2));
  reader.vector(1);  // compression

  Codes extensions;
  Codes signatures;
  std::string_view protocol;
  for (WireReader list = reader.vector(2); !list.empty();) {
    const std::uint16_t type = list.number(2);
    WireReader body = list.vector(2);
    if (!is_grease(type)) extensions.push_back(type);
    if (type == TLSEXT_TYPE_signature_algorithms) signatures = codes_in(body.vector(2));
    if (type == TLSEXT_TYPE_application_layer_protocol_negotiation)
      protocol = body.vector(2).vector(1).rest();
    if (type != TLSEXT_TYPE_supported_versions) continue;
    if (const Codes versions = codes_in(body.vector(1)); !versions.empty())
      version = std::ranges::max(versions);
  }

  constexpr size_t kMostCounted = 99;
  const size_t extension_count = std::min(extensions.size(), kMostCounted);
  const bool names_server = std::erase(extensions, TLSEXT_TYPE_server_name) > 0;
  std::erase(extensions, TLSEXT_TYPE_application_layer_protocol_negotiation);
  std::ranges::sort(ciphers);
  std::ranges::sort(extensions);
  fmt::format_to_n(text_.data(), text_.size(), "t{}{}{:02}{:02}{}_{}_{}", name_of_version(version),
                   names_server ? 'd' : 'i', std::min(ciphers.size(), kMostCounted), extension_count,
                   ends_of(protocol), digest_of(list_of(ciphers)),
                   digest_of(list_of(extensions) + (signatures.empty() ? "" : "_" + list_of(signatures))));
}

}  // namespace seawall::proxy

#include "proxy/tls/usual_hello.hpp"

#include <absl/container/inlined_vector.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "proxy/tls/wire.hpp"

namespace seawall::proxy {
namespace {

constexpr size_t kMostExtensions = 32;
constexpr std::uint32_t kResumesWithKeyExchange = 1;

bool lists(std::string_view codes, std::uint32_t wanted, size_t width) {
  bool is_cut = false;
  bool is_listed = false;
  for (WireReader list(codes, is_cut); !list.empty();) is_listed |= list.number(width) == wanted;
  return is_listed && !is_cut;
}

/// As OpenSSL chooses. A client that puts ChaCha20 first, in any version, has no AES in its processor.
std::optional<CipherSuite::Id> choose_suite(WireReader offered) {
  constexpr std::array<std::uint32_t, 4> kWithChaCha = {0x1303, 0xcca8, 0xcca9, 0xccaa};
  const auto offers = [all = offered.rest()](CipherSuite::Id id) { return lists(all, code_of(id), 2); };
  std::uint32_t first = offered.number(2);
  if (is_grease(first)) first = offered.number(2);
  if (std::ranges::count(kWithChaCha, first) > 0 && offers(CipherSuite::Id::chacha20_poly1305_sha256))
    return CipherSuite::Id::chacha20_poly1305_sha256;
  if (offers(CipherSuite::Id::aes_128_gcm_sha256)) return CipherSuite::Id::aes_128_gcm_sha256;
  return std::nullopt;
}

bool read_name(WireReader names, UsualHello& hello) {
  if (names.number(1) != TLSEXT_NAMETYPE_host_name) return false;
  const std::string_view name = hello.server_name = names.vector(2).rest();
  return names.empty() && name.size() <= TLSEXT_MAXLEN_host_name && name.find('\0') == std::string_view::npos;
}

bool read_protocols(WireReader protocols, UsualHello& hello) {
  while (!protocols.empty()) {
    const std::string_view protocol = protocols.vector(1).rest();
    if (protocol.empty()) return false;
    hello.asks_for_protocol |= protocol == UsualHello::kProtocol;
  }
  return hello.asks_for_protocol;
}

bool read_shares(WireReader shares, UsualHello& hello) {
  while (!shares.empty()) {
    const std::uint32_t group = shares.number(2);
    const std::string_view share = shares.vector(2).rest();
    if (share.empty()) return false;
    if (group == UsualHello::kX25519 && hello.share.empty()) hello.share = share;
  }
  return hello.share.size() == UsualHello::kShareBytes;
}

/// Only one ticket, which must end the message.
bool read_ticket(WireReader& body, UsualHello& hello) {
  if (body.rest().end() != hello.message.end()) return false;
  WireReader tickets = body.vector(2);
  hello.ticket = tickets.vector(2).rest();
  tickets.take(4);  // its age, which matters only to early data
  hello.before_binder = hello.message.substr(0, hello.message.size() - body.rest().size());
  WireReader binders = body.vector(2);
  hello.binder = binders.vector(1).rest();
  return tickets.empty() && binders.empty() && !hello.ticket.empty();
}

bool read_extension(std::uint32_t type, WireReader& body, UsualHello& hello) {
  switch (type) {
    case TLSEXT_TYPE_supported_versions:
      return lists(body.vector(1).rest(), TLS1_3_VERSION, 2);
    case TLSEXT_TYPE_supported_groups:
      return lists(body.vector(2).rest(), UsualHello::kX25519, 2);
    case TLSEXT_TYPE_key_share:
      return read_shares(body.vector(2), hello);
    case TLSEXT_TYPE_signature_algorithms:
      hello.signature_schemes = body.vector(2).rest();
      return true;
    case TLSEXT_TYPE_signature_algorithms_cert: {
      const size_t bytes = body.vector(2).rest().size();
      hello.limits_certificates = true;
      return bytes > 0 && bytes % 2 == 0;
    }
    case TLSEXT_TYPE_server_name:
      return read_name(body.vector(2), hello);
    case TLSEXT_TYPE_application_layer_protocol_negotiation:
      return read_protocols(body.vector(2), hello);
    case TLSEXT_TYPE_psk_kex_modes:
      return lists(body.vector(1).rest(), kResumesWithKeyExchange, 1);
    case TLSEXT_TYPE_psk:
      return read_ticket(body, hello);
    case TLSEXT_TYPE_max_fragment_length:
    case TLSEXT_TYPE_early_data:
    case TLSEXT_TYPE_cookie:
      return false;
    default:  // a server may ignore any other
      body.take(body.rest().size());
      return true;
  }
}

bool read_extensions(WireReader extensions, UsualHello& hello) {
  absl::InlinedVector<std::uint32_t, kMostExtensions> seen;
  const auto has = [&](std::uint32_t type) { return std::ranges::count(seen, type) > 0; };
  while (!extensions.empty()) {
    const std::uint32_t type = extensions.number(2);
    WireReader body = extensions.vector(2);
    if (has(type) || seen.size() == kMostExtensions || !read_extension(type, body, hello) || !body.empty())
      return false;
    seen.push_back(type);
  }
  return has(TLSEXT_TYPE_supported_versions) && has(TLSEXT_TYPE_supported_groups) &&
         has(TLSEXT_TYPE_key_share) && (hello.ticket.empty() || has(TLSEXT_TYPE_psk_kex_modes));
}

}  // namespace

std::optional<UsualHello> UsualHello::parse(std::string_view record) {
  bool is_cut = false;
  WireReader outer(record, is_cut);
  if (outer.number(1) != SSL3_RT_HANDSHAKE || outer.number(2) >> 8 != SSL3_VERSION_MAJOR) return std::nullopt;
  WireReader content = outer.vector(2);
  UsualHello hello{.message = content.rest()};
  if (hello.message.size() > SSL3_RT_MAX_PLAIN_LENGTH || content.number(1) != SSL3_MT_CLIENT_HELLO)
    return std::nullopt;
  WireReader body = content.vector(3);
  if (body.number(2) != TLS1_2_VERSION) return std::nullopt;
  body.take(SSL3_RANDOM_SIZE);
  hello.session_id = body.vector(1).rest();
  const std::optional<CipherSuite::Id> suite = choose_suite(body.vector(2));
  const bool is_uncompressed = body.vector(1).rest() == wire_number(0, 1);
  if (!suite || !is_uncompressed || hello.session_id.size() > SSL_MAX_SSL_SESSION_ID_LENGTH ||
      !read_extensions(body.vector(2), hello))
    return std::nullopt;
  hello.suite = *suite;
  return !is_cut && outer.empty() && content.empty() && body.empty() ? std::optional(hello) : std::nullopt;
}

bool UsualHello::accepts_signature(std::uint16_t scheme) const {
  return lists(signature_schemes, scheme, 2);
}

}  // namespace seawall::proxy

#include "proxy/tls/tickets.hpp"

#include <openssl/core_names.h>
#include <openssl/rand.h>

#include <algorithm>

#include "base/bytes.hpp"
#include "proxy/tls/certificates.hpp"
#include "proxy/tls/context.hpp"

namespace seawall::proxy {
namespace {

using identity::check_openssl;
using identity::Owned;
using Session = Owned<SSL_SESSION, SSL_SESSION_free>;

// A ticket is its key's name, an IV, the encrypted session, and a MAC of those.
constexpr size_t kNameBytes = 16;
constexpr size_t kBlockBytes = 16;
constexpr size_t kFrontBytes = kNameBytes + kBlockBytes;
constexpr size_t kMacBytes = 32;
constexpr std::string_view kScope = "seawall";

const SSL_CIPHER* cipher_of(const SSL_CTX* context, CipherSuite::Id suite) {
  const STACK_OF(SSL_CIPHER)* ciphers = SSL_CTX_get_ciphers(context);
  for (int i = 0; i < sk_SSL_CIPHER_num(ciphers); ++i) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(ciphers, i);
    if (SSL_CIPHER_get_protocol_id(cipher) == code_of(suite)) return cipher;
  }
  return nullptr;
}

bool is_resumable(SSL_SESSION* session) {
  return SSL_SESSION_get_protocol_version(session) == TLS1_3_VERSION &&
         SSL_SESSION_get_master_key(session, nullptr, 0) == KeySchedule::kHashBytes &&
         SSL_SESSION_get0_peer(session) == nullptr &&
         std::time(nullptr) - SSL_SESSION_get_time(session) <= SSL_SESSION_get_timeout(session);
}

/// Empty if the padding is wrong.
Bytes run(EVP_CIPHER_CTX* cipher, ByteView input) {
  Bytes output(input.size() + kBlockBytes);
  int most = 0;
  int last = 0;
  const bool is_good =
      EVP_CipherUpdate(cipher, output.data(), &most, input.data(), static_cast<int>(input.size())) == 1 &&
      EVP_CipherFinal_ex(cipher, &output[most], &last) == 1;
  output.resize(is_good ? most + last : 0);
  return output;
}

}  // namespace

Tickets::Tickets(SSL_CTX* context, std::string key)
    : context_(context),
      keys_{std::move(key)},
      mac_(EVP_MAC_CTX_new(Owned<EVP_MAC, EVP_MAC_free>(EVP_MAC_fetch(nullptr, "HMAC", nullptr)).get())) {
  require_usable(keys_.front().size() == kTicketKeyBytes, "the ticket key has the wrong size");
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_timeout(context, kTicketLifetime / 1s);
  SSL_CTX_set_session_id_context(context, as_bytes(kScope).data(), kScope.size());
}

void Tickets::accept(std::vector<std::string> keys) {
  std::erase_if(keys, [](const std::string& key) { return key.size() != kTicketKeyBytes; });
  keys.insert(keys.begin(), std::move(keys_.front()));
  keys_ = std::move(keys);
}

bool Tickets::set_keys(std::uint8_t* name, std::uint8_t* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                       bool seals) const {
  const auto key = std::ranges::find_if(
      keys_, [&](const std::string& it) { return seals || it.starts_with(as_text({name, kNameBytes})); });
  if (key == keys_.end()) return false;
  const std::uint8_t* bytes = as_bytes(*key).data();
  if (seals) std::copy_n(bytes, kNameBytes, name);
  std::string hash = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash.data(), 0),
                              OSSL_PARAM_construct_end()};
  return (!seals || RAND_bytes(iv, kBlockBytes) == 1) &&
         EVP_MAC_init(mac, bytes + kNameBytes, kMacBytes, parameters.data()) == 1 &&
         EVP_CipherInit_ex2(cipher, algorithm_.get(), bytes + kNameBytes + kMacBytes, iv, seals ? 1 : 0,
                            nullptr) == 1;
}

std::string Tickets::mac_of(std::string_view bytes) const {
  std::array<std::uint8_t, kMacBytes> code;
  check_openssl(EVP_MAC_update(mac_.get(), as_bytes(bytes).data(), bytes.size()) == 1 &&
                    EVP_MAC_final(mac_.get(), code.data(), nullptr, code.size()) == 1,
                "authenticate a ticket");
  return {code.begin(), code.end()};
}

std::string Tickets::seal(const KeySchedule::Secret& secret, CipherSuite::Id suite) const {
  const Session session(SSL_SESSION_new());
  std::array<std::uint8_t, kFrontBytes> front;
  check_openssl(session && SSL_SESSION_set_protocol_version(session.get(), TLS1_3_VERSION) == 1 &&
                    SSL_SESSION_set_cipher(session.get(), cipher_of(context_, suite)) == 1 &&
                    SSL_SESSION_set1_master_key(session.get(), secret.data(), KeySchedule::kHashBytes) == 1 &&
                    SSL_SESSION_set1_id_context(session.get(), as_bytes(kScope).data(), kScope.size()) == 1 &&
                    SSL_SESSION_set_timeout(session.get(), kTicketLifetime / 1s) == 1 &&
                    set_keys(front.data(), &front[kNameBytes], cipher_.get(), mac_.get(), true),
                "make a ticket");
  std::uint8_t* encoded = nullptr;
  const int size = i2d_SSL_SESSION(session.get(), &encoded);
  check_openssl(size > 0, "encode a ticket");
  std::string ticket(as_text(front));
  ticket += as_text(run(cipher_.get(), ByteView(encoded, size)));
  OPENSSL_clear_free(encoded, size);
  return ticket + mac_of(ticket);
}

std::optional<KeySchedule::Secret> Tickets::open(std::string_view ticket) const {
  if (ticket.size() <= kFrontBytes + kMacBytes) return std::nullopt;
  const std::string_view covered = ticket.substr(0, ticket.size() - kMacBytes);
  std::array<std::uint8_t, kFrontBytes> front;
  std::copy_n(ticket.begin(), kFrontBytes, front.begin());
  if (!set_keys(front.data(), &front[kNameBytes], cipher_.get(), mac_.get(), false) ||
      CRYPTO_memcmp(mac_of(covered).data(), &ticket[covered.size()], kMacBytes) != 0)
    return std::nullopt;
  Bytes encoded = run(cipher_.get(), as_bytes(covered.substr(kFrontBytes)));
  const std::uint8_t* start = encoded.data();
  const Session session(d2i_SSL_SESSION(nullptr, &start, std::ssize(encoded)));
  OPENSSL_cleanse(encoded.data(), encoded.size());
  if (!session || !is_resumable(session.get())) return std::nullopt;
  KeySchedule::Secret secret{};
  SSL_SESSION_get_master_key(session.get(), secret.data(), secret.size());
  return secret;
}

}  // namespace seawall::proxy

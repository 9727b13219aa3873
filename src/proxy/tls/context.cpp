#include "proxy/tls/context.hpp"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"
#include "proxy/tls/authorities.hpp"
#include "proxy/tls/certificates.hpp"
#include "proxy/tls/client_names.hpp"
#include "proxy/tls/handshake.hpp"
#include "proxy/tls/shared_trust.hpp"

namespace seawall::proxy {
namespace {

using identity::Owned;

/// What a server's SSL_CTX owns for its callbacks, since a handshake may outlive the TlsContext.
struct ServerState {
  static int index() {
    static const int index = SSL_CTX_get_ex_new_index(
        0, nullptr, nullptr, nullptr, [](void*, void* state, CRYPTO_EX_DATA*, int, long, void*) {
          delete static_cast<ServerState*>(state);
        });
    return index;
  }
  static ServerState& of(const SSL_CTX* context) {
    return *static_cast<ServerState*>(SSL_CTX_get_ex_data(context, index()));
  }

  static inline std::atomic<std::uint64_t> last_number;
  std::uint64_t number = ++last_number;
  std::vector<std::string> ticket_keys;  // the first seals new tickets
  Owned<EVP_CIPHER, EVP_CIPHER_free> ticket_cipher{EVP_CIPHER_fetch(nullptr, "AES-256-CBC", nullptr)};
};

std::string written_by(const auto& write) {
  const Owned<BIO, BIO_free> out(BIO_new(BIO_s_mem()));
  write(out.get());
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, text + size};
}

/// A ticket holds the client's certificate but not its issuers, which are needed to verify it again.
int verify_and_keep_issuers(X509_STORE_CTX* verification, void*) {
  if (verify_with_authorities(verification) != 1) return 0;
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verification);
  const std::string issuers = written_by([&](BIO* out) {
    for (int i = 1; i < X509_STORE_CTX_get_num_untrusted(verification); ++i) {
      if (X509* issuer = sk_X509_value(chain, i); !is_intermediate(verification, issuer))
        PEM_write_bio_X509(out, issuer);
    }
  });
  auto* session =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(verification, SSL_get_ex_data_X509_STORE_CTX_idx()));
  return SSL_SESSION_set1_ticket_appdata(SSL_get_session(session), issuers.data(), issuers.size());
}

std::string_view kept_issuers(SSL_SESSION* session) {
  void* pem = nullptr;
  size_t size = 0;
  SSL_SESSION_get0_ticket_appdata(session, &pem, &size);
  return {static_cast<char*>(pem), size};
}

Instant expiry_of(const STACK_OF(X509) * chain) {
  constexpr int kMostDays = 3650;  // a Duration would overflow before some certificates expire
  Duration life = kMostDays * 24h;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    int days = 0;
    int seconds = 0;
    ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(sk_X509_value(chain, i)));
    life = std::min<Duration>(life, std::min(days, kMostDays) * 24h + seconds * 1s);
  }
  return Clock::now() + life;
}

/// When its chain expires, if it is good.
std::optional<Instant> verify_client(SSL_CTX* context, X509* certificate, std::string_view issuers_pem) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  const auto issuers =
      issuers_pem.empty() ? std::vector<Certificate>() : read_certificates(issuers_pem, "a client's chain");
  STACK_OF(X509)* untrusted = sk_X509_new_null();
  for (const Certificate& issuer : issuers) sk_X509_push(untrusted, issuer.get());
  const bool is_good =
      certificate != nullptr &&
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), certificate, untrusted) == 1 &&
      verify_with_authorities(verification.get()) == 1;
  sk_X509_free(untrusted);
  ERR_clear_error();
  return is_good ? std::optional(expiry_of(X509_STORE_CTX_get0_chain(verification.get()))) : std::nullopt;
}

Certificate first_of(std::string_view chain) {
  return std::move(read_certificates(chain, "a client's chain").at(0));
}

std::optional<Instant> verify_chain(SSL_CTX* context, std::string_view pem) {
  return verify_client(context, first_of(pem).get(), pem);
}

/// Gives OpenSSL the key for a ticket that it is about to seal or open.
int set_ticket_key(SSL* session, unsigned char* name, unsigned char* iv, EVP_CIPHER_CTX* cipher,
                   EVP_MAC_CTX* mac, int seals) {
  constexpr size_t kNameBytes = 16;
  constexpr size_t kMacKeyBytes = 32;
  enum Result : std::int8_t { failed = -1, unknown, use, use_and_renew };
  const ServerState& state = ServerState::of(SSL_get_SSL_CTX(session));
  const auto key = std::ranges::find_if(state.ticket_keys, [&](const std::string& it) {
    return seals != 0 || it.starts_with(as_text({name, kNameBytes}));
  });
  if (key == state.ticket_keys.end()) return unknown;
  const unsigned char* bytes = as_bytes(*key).data();
  if (seals != 0) std::copy_n(bytes, kNameBytes, name);
  std::string hash = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, hash.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_MAC_PARAM_KEY, const_cast<unsigned char*>(bytes + kNameBytes),
                                        kMacKeyBytes),
      OSSL_PARAM_construct_end()};
  if ((seals != 0 && RAND_bytes(iv, EVP_MAX_IV_LENGTH) != 1) ||
      EVP_MAC_CTX_set_params(mac, parameters.data()) != 1 ||
      EVP_CipherInit_ex2(cipher, state.ticket_cipher.get(), bytes + kNameBytes + kMacKeyBytes, iv, seals,
                         nullptr) != 1)
    return failed;
  return seals == 0 && SSL_version(session) == TLS1_3_VERSION ? use_and_renew
                                                              : use;  // its clients use a ticket once
}

/// The ticket may be from a gateway that trusts other authorities, or from before a certificate ended.
SSL_TICKET_RETURN verify_resumed_client(SSL* session, SSL_SESSION* resumed, const unsigned char*, size_t,
                                        SSL_TICKET_STATUS status, void*) {
  const bool is_good =
      (status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW) &&
      (SSL_get_verify_mode(session) == SSL_VERIFY_NONE
           ? SSL_SESSION_get0_peer(resumed) == nullptr
           : verify_client(SSL_get_SSL_CTX(session), SSL_SESSION_get0_peer(resumed), kept_issuers(resumed))
                 .has_value());
  if (!is_good) return SSL_TICKET_RETURN_IGNORE_RENEW;
  return status == SSL_TICKET_SUCCESS ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_USE_RENEW;
}

void show_certificates(SSL_CTX* context, std::string_view certificates, std::string_view keys) {
  for (const CertifiedKey& pair : read_certified_keys(certificates, keys)) {
    require_usable(
        SSL_CTX_use_cert_and_key(context, pair.certificate.get(), pair.key.get(), nullptr, 1) == 1 &&
            SSL_CTX_select_current_cert(context, pair.certificate.get()) == 1,
        "the certificate is unusable");
    for (const Certificate& issuer : pair.issuers) SSL_CTX_add1_chain_cert(context, issuer.get());
  }
}

template <bool OffersHttp2>
int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  constexpr std::string_view kSpoken =
      OffersHttp2 ? "\x02h2\x08http/1.1\x08http/1.0" : "\x08http/1.1\x08http/1.0";
  const int result = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size,
                                           as_bytes(kSpoken).data(), kSpoken.size(), offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

}  // namespace

void TlsDeleter::operator()(SSL* session) const {
  SSL_free(session);
}

void TlsDeleter::operator()(SSL_CTX* context) const {
  SSL_CTX_free(context);
}

TlsContext::TlsContext() : context_(SSL_CTX_new(TLS_method())) {
  SSL_CTX* context = context_.get();
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // The system's configuration may name others, which CipherSuite does not have.
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(context, "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_COMPRESSION);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  Handshake::prepare(context);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
}

TlsContext TlsContext::for_clients(std::string_view chain, std::string_view key, std::string_view client_ca,
                                   std::string ticket_key) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  show_certificates(context, chain, key);
  // The client picks the group, and so what its handshake costs here. In TLS 1.2 its certificate's curve must
  // be listed too.
  SSL_CTX_set1_groups_list(context, client_ca.empty() ? "X25519:P-256:P-384" : "X25519:P-256:P-384:P-521");
  if (!client_ca.empty()) {
    share_trust(context, client_ca, trust_authorities);
    SSL_CTX_set_cert_verify_callback(context, verify_and_keep_issuers, nullptr);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  // AES-128 comes with SHA-256, which processors speed up. A client that has no AES of its own keeps
  // ChaCha20.
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol<false>, nullptr);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_timeout(context, kTicketLifetime / 1s);
  constexpr std::string_view kSessionScope = "seawall";
  SSL_CTX_set_session_id_context(context, as_bytes(kSessionScope).data(), kSessionScope.size());
  require_usable(ticket_key.size() == kTicketKeyBytes, "the ticket key has the wrong size");
  SSL_CTX_set_ex_data(context, ServerState::index(), new ServerState{.ticket_keys = {std::move(ticket_key)}});
  SSL_CTX_set_tlsext_ticket_key_evp_cb(context, set_ticket_key);
  SSL_CTX_set_session_ticket_cb(context, nullptr, verify_resumed_client, nullptr);
  return made;
}

TlsContext TlsContext::for_application(const std::string& name, std::string_view ca) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  share_trust(context, ca, trust_authorities);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  if (!ca.empty()) SSL_CTX_set_cert_verify_callback(context, verify_with_authorities, nullptr);
  made.application_name_ = name;
  return made;
}

TlsSession TlsContext::new_session() const {
  TlsSession session(SSL_new(context_.get()));
  if (!session) throw std::bad_alloc();
  if (!application_name_) {
    SSL_set_accept_state(session.get());
    return session;
  }
  SSL_set_connect_state(session.get());
  if (SSL_set1_host(session.get(), application_name_->c_str()) != 1) throw std::bad_alloc();
  if (!IpAddress::parse(*application_name_))
    SSL_set_tlsext_host_name(session.get(), application_name_->c_str());
  return session;
}

void TlsContext::offer_http2() {
  SSL_CTX_set_alpn_select_cb(context_.get(), choose_protocol<true>, nullptr);
}

void TlsContext::accept_tickets(std::vector<std::string> keys) {
  std::vector<std::string>& known = ServerState::of(context_.get()).ticket_keys;
  std::erase_if(keys, [](const std::string& key) { return key.size() != kTicketKeyBytes; });
  keys.insert(keys.begin(), std::move(known.front()));
  known = std::move(keys);
}

std::optional<Instant> TlsContext::trusted_until(const CertifiedClient& client) const {
  if (client.verified_by == ServerState::of(context_.get()).number) return client.chain_expiry;
  return verify_chain(context_.get(), client.certificate.chain);
}

bool TlsContext::trusts(std::string_view chain) const {
  return verify_chain(context_.get(), chain).has_value();
}

bool TlsContext::asks_for_certificate() const {
  return SSL_CTX_get_verify_mode(context_.get()) != SSL_VERIFY_NONE;
}

std::string first_in_der(std::string_view chain) {
  if (chain.empty()) return {};
  return written_by([&](BIO* out) { i2d_X509_bio(out, first_of(chain).get()); });
}

std::unique_ptr<CertifiedClient> certified_client(const SSL* session) {
  X509* certificate = SSL_get0_peer_certificate(session);
  if (certificate == nullptr) return nullptr;
  const auto write_subject = [&](BIO* out) {
    X509_NAME_print_ex(out, X509_get_subject_name(certificate), 0, XN_FLAG_RFC2253);
  };
  const auto write_pem = [&](BIO* out) { PEM_write_bio_X509(out, certificate); };
  auto client = std::make_unique<CertifiedClient>(
      ClientCertificate{.subject = written_by(write_subject),
                        .names = identifying_names(certificate),
                        .der = written_by([&](BIO* out) { i2d_X509_bio(out, certificate); }),
                        .chain = written_by(write_pem).append(kept_issuers(SSL_get_session(session)))});
  if (SSL_session_reused(session) == 0) {
    client->verified_by = ServerState::of(SSL_get_SSL_CTX(session)).number;
    client->chain_expiry = expiry_of(SSL_get0_verified_chain(session));
  }
  return client;
}

}  // namespace seawall::proxy

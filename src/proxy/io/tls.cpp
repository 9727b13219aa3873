#include "proxy/io/tls.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"
#include "proxy/io/certificates.hpp"
#include "proxy/io/client_names.hpp"

namespace seawall::proxy {
namespace {

std::string written_by(const auto& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> out(BIO_new(BIO_s_mem()), BIO_free);
  write(out.get());
  char* text = nullptr;
  const long size = BIO_get_mem_data(out.get(), &text);
  return {text, text + size};
}

/// A list counts for good, however old, and an authority needs none. OpenSSL's own check would instead shut
/// everyone out when a list is late or missing.
int check_revocation(int is_good, X509_STORE_CTX* verification) {
  X509* certificate = X509_STORE_CTX_get_current_cert(verification);
  if (is_good == 0) return 0;
  STACK_OF(X509_CRL)* lists = X509_STORE_CTX_get1_crls(verification, X509_get_issuer_name(certificate));
  for (int i = 0; i < sk_X509_CRL_num(lists); ++i) {
    if (X509_CRL_get0_by_cert(sk_X509_CRL_value(lists, i), nullptr, certificate) == 1) is_good = 0;
  }
  sk_X509_CRL_pop_free(lists, X509_CRL_free);
  if (is_good == 0) X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_REVOKED);
  return is_good;
}

void trust_authorities(SSL_CTX* context, std::string_view ca) {
  X509_STORE* store = SSL_CTX_get_cert_store(context);
  size_t name_bytes = 0;
  const std::vector<Certificate> authorities = read_certificates(ca, "the CA file");
  for (const Certificate& authority : authorities) {
    // Only for an authority without its root, since chains then end at the first one that is in the file.
    const auto is_issuer = [&](const Certificate& other) {
      return X509_NAME_cmp(X509_get_subject_name(other.get()), X509_get_issuer_name(authority.get())) == 0;
    };
    if (std::ranges::none_of(authorities, is_issuer)) X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
    X509_STORE_add_cert(store, authority.get());
    SSL_CTX_add_client_CA(context, authority.get());
    name_bytes += 2 + i2d_X509_NAME(X509_get_subject_name(authority.get()), nullptr);
  }
  // The names only help a client to choose its certificate. A handshake holds 64 KiB of them, and some
  // clients take less. With none, a client sends the one that it has.
  constexpr size_t kMostNameBytes = 16'000;
  if (name_bytes > kMostNameBytes) SSL_CTX_set_client_CA_list(context, sk_X509_NAME_new_null());
  for (const RevocationList& list : read_revocation_lists(ca, "the CA file"))
    X509_STORE_add_crl(store, list.get());
  X509_STORE_set_verify_cb(store, check_revocation);
}

/// A ticket holds the client's certificate but not its issuers, which trust_left() needs after a resumption
/// too.
int verify_and_keep_issuers(X509_STORE_CTX* verification, void*) {
  if (X509_verify_cert(verification) != 1) return 0;
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verification);
  const std::string issuers = written_by([&](BIO* out) {
    for (int i = 1; i < X509_STORE_CTX_get_num_untrusted(verification); ++i)
      PEM_write_bio_X509(out, sk_X509_value(chain, i));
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

Duration life_of(const STACK_OF(X509) * chain) {
  constexpr int kMostDays = 3650;  // a Duration would overflow before some certificates expire
  Duration life = Duration::max();
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    int days = 0;
    int seconds = 0;
    ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(sk_X509_value(chain, i)));
    life = std::min<Duration>(life, std::min(days, kMostDays) * 24h + seconds * 1s);
  }
  return life;
}

/// The life of its chain, if it is good. `issuers` is PEM.
std::optional<Duration> verify_client(SSL_CTX* context, X509* certificate, std::string_view issuers) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verification(X509_STORE_CTX_new(),
                                                                                     X509_STORE_CTX_free);
  const auto owned =
      issuers.empty() ? std::vector<Certificate>() : read_certificates(issuers, "a client's chain");
  STACK_OF(X509)* untrusted = sk_X509_new_null();
  for (const Certificate& issuer : owned) sk_X509_push(untrusted, issuer.get());
  const bool is_good =
      certificate != nullptr &&
      X509_STORE_CTX_init(verification.get(), SSL_CTX_get_cert_store(context), certificate, untrusted) == 1 &&
      X509_verify_cert(verification.get()) == 1;
  sk_X509_free(untrusted);
  ERR_clear_error();
  return is_good ? std::optional(life_of(X509_STORE_CTX_get0_chain(verification.get()))) : std::nullopt;
}

std::optional<Duration> verify_client(SSL_CTX* context, SSL_SESSION* session) {
  return verify_client(context, SSL_SESSION_get0_peer(session), kept_issuers(session));
}

/// A client whose certificate is no longer good gets a full handshake, in which it can show a new one.
SSL_TICKET_RETURN judge_ticket(SSL* handshake, SSL_SESSION* session, const unsigned char*, size_t,
                               SSL_TICKET_STATUS status, void*) {
  const bool is_readable = status == SSL_TICKET_SUCCESS || status == SSL_TICKET_SUCCESS_RENEW;
  if (!is_readable || !verify_client(SSL_get_SSL_CTX(handshake), session))
    return SSL_TICKET_RETURN_IGNORE_RENEW;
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

int choose_protocol(SSL*, const unsigned char** chosen, unsigned char* chosen_size,
                    const unsigned char* offered, unsigned offered_size, void*) {
  constexpr std::string_view kSpoken = "\x08http/1.1\x08http/1.0";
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
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_read_ahead(context, 1);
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
    trust_authorities(context, client_ca);
    SSL_CTX_set_cert_verify_callback(context, verify_and_keep_issuers, nullptr);
    SSL_CTX_set_session_ticket_cb(context, nullptr, judge_ticket, nullptr);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  // A request carries its own length, so a bare FIN is a half-close here and cannot cut one unnoticed.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  SSL_CTX_set_num_tickets(context, 0);  // Stream sends one with the first answer
  constexpr std::string_view kSessionScope = "seawall";
  SSL_CTX_set_session_id_context(context, as_bytes(kSessionScope).data(), kSessionScope.size());
  require_usable(SSL_CTX_set_tlsext_ticket_keys(context, ticket_key.data(), ticket_key.size()) == 1,
                 "the ticket key has the wrong size");
  return made;
}

TlsContext TlsContext::for_application(const std::string& name, std::string_view ca) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  if (ca.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    trust_authorities(context, ca);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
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

std::optional<Duration> TlsContext::trust_left(const SSL* session) const {
  if (SSL_get_SSL_CTX(session) == context_.get() && SSL_session_reused(session) == 0)
    return life_of(SSL_get0_verified_chain(session));
  return verify_client(context_.get(), SSL_get_session(session));
}

bool TlsContext::trusts(std::string_view chain) const {
  return verify_client(context_.get(), read_certificates(chain, "a client's chain").at(0).get(), chain)
      .has_value();
}

bool TlsContext::asks_for_certificate() const {
  return SSL_CTX_get_verify_mode(context_.get()) != SSL_VERIFY_NONE;
}

std::optional<ClientCertificate> client_certificate(const SSL* session) {
  X509* certificate = session != nullptr ? SSL_get0_peer_certificate(session) : nullptr;
  if (certificate == nullptr) return std::nullopt;
  return ClientCertificate{.subject = written_by([&](BIO* out) {
                             X509_NAME_print_ex(out, X509_get_subject_name(certificate), 0, XN_FLAG_RFC2253);
                           }),
                           .names = identifying_names(certificate),
                           .der = written_by([&](BIO* out) { i2d_X509_bio(out, certificate); }),
                           .chain = written_by([&](BIO* out) {
                                      PEM_write_bio_X509(out, certificate);
                                    }).append(kept_issuers(SSL_get_session(session)))};
}

}  // namespace seawall::proxy

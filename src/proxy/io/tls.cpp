#include "proxy/io/tls.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <vector>

#include "base/address.hpp"
#include "base/error.hpp"

namespace seawall::proxy {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

void require(bool ok, std::string_view problem) {
  if (ok) return;
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  throw InputError("{} ({})", problem, reason != nullptr ? reason : "no reason given");
}

Bio open_text(std::string_view pem) {
  return {BIO_new_mem_buf(pem.empty() ? "" : pem.data(), static_cast<int>(pem.size())), BIO_free};
}

int no_passphrase(char*, int, int, void*) {
  return 0;
}

std::vector<Certificate> read_certificates(std::string_view pem, std::string_view what) {
  const Bio text = open_text(pem);
  std::vector<Certificate> certificates;
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, no_passphrase, nullptr)) {
    certificates.emplace_back(next, X509_free);
  }
  const bool read_to_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  require(read_to_end && !certificates.empty(), fmt::format("{} is not a list of PEM certificates", what));
  ERR_clear_error();
  return certificates;
}

void use_identity(SSL_CTX* context, std::string_view chain, std::string_view key_pem) {
  const auto certificates = read_certificates(chain, "the certificate file");
  require(SSL_CTX_use_certificate(context, certificates[0].get()) == 1, "the certificate is unusable");
  for (size_t i = 1; i < certificates.size(); ++i) SSL_CTX_add1_chain_cert(context, certificates[i].get());
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(open_text(key_pem).get(), nullptr, no_passphrase, nullptr), EVP_PKEY_free);
  require(key != nullptr, "the key file is not a PEM private key without a passphrase");
  require(SSL_CTX_use_PrivateKey(context, key.get()) == 1 && SSL_CTX_check_private_key(context) == 1,
          "the key does not belong to the certificate");
}

void verify_peers(SSL_CTX* context, std::string_view ca) {
  for (const Certificate& authority : read_certificates(ca, "the CA file")) {
    X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get());
    SSL_CTX_add_client_CA(context, authority.get());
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
  use_identity(context, chain, key);
  if (!client_ca.empty()) {
    verify_peers(context, client_ca);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  // A request carries its own length, so a bare FIN is a half-close here and cannot cut one unnoticed.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  SSL_CTX_set_num_tickets(context, 1);
  constexpr std::string_view kSessionScope = "seawall";
  SSL_CTX_set_session_id_context(context, as_bytes(kSessionScope).data(), kSessionScope.size());
  require(SSL_CTX_set_tlsext_ticket_keys(context, ticket_key.data(), ticket_key.size()) == 1,
          "the ticket key has the wrong size");
  return made;
}

TlsContext TlsContext::for_application(const std::string& name, std::string_view ca) {
  TlsContext made;
  SSL_CTX* context = made.context_.get();
  if (ca.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    verify_peers(context, ca);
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

std::optional<ClientCertificate> client_certificate(const SSL* session) {
  X509* certificate = session != nullptr ? SSL_get0_peer_certificate(session) : nullptr;
  if (certificate == nullptr) return std::nullopt;
  const auto written_by = [](const auto& write) {
    const Bio out(BIO_new(BIO_s_mem()), BIO_free);
    write(out.get());
    char* text = nullptr;
    const long size = BIO_get_mem_data(out.get(), &text);
    return std::string(text, text + size);
  };
  return ClientCertificate{.subject = written_by([&](BIO* out) {
                             X509_NAME_print_ex(out, X509_get_subject_name(certificate), 0, XN_FLAG_RFC2253);
                           }),
                           .der = written_by([&](BIO* out) { i2d_X509_bio(out, certificate); })};
}

}  // namespace seawall::proxy

#include "proxy/tls/handshake.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/bytes.hpp"
#include "proxy/tls/hello_reader.hpp"
#include "proxy/tls/resumption.hpp"

namespace seawall::proxy {
namespace {

Handshake* owner(const SSL* session) {
  return static_cast<Handshake*>(SSL_get_app_data(session));
}

std::optional<CipherSuite::Id> suite_of(const SSL_CIPHER* cipher) {
  switch (SSL_CIPHER_get_cipher_nid(cipher)) {
    case NID_aes_128_gcm:
      return CipherSuite::Id::aes_128_gcm_sha256;
    case NID_aes_256_gcm:
      return CipherSuite::Id::aes_256_gcm_sha384;
    case NID_chacha20_poly1305:
      return CipherSuite::Id::chacha20_poly1305_sha256;
    default:
      return std::nullopt;
  }
}

}  // namespace

// The key log is OpenSSL's only way to give out TLS 1.3's secrets. Nothing is written anywhere.
void Handshake::prepare(SSL_CTX* context) {
  SSL_CTX_set_keylog_callback(context, [](const SSL* session, const char* line) {
    if (Handshake* handshake = owner(session)) handshake->on_secret(line);
  });
  // SSL_get_servername() does not give the hello's name when TLS 1.2 resumes.
  const auto on_hello = [](SSL* session, int*, void*) {
    if (Handshake* handshake = owner(session)) handshake->server_name_ = name_in_hello(session);
    return SSL_CLIENT_HELLO_SUCCESS;
  };
  SSL_CTX_set_client_hello_cb(context, on_hello, nullptr);
}

const BIO_METHOD* Handshake::bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "seawall handshake");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, size_t room, size_t* count) -> int {
      std::string_view& input = *static_cast<Handshake*>(BIO_get_data(bio))->input_;
      input.remove_prefix(*count = input.copy(into, room));
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count > 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, size_t size, size_t* count) -> int {
      static_cast<Handshake*>(BIO_get_data(bio))->output_->append(bytes, *count = size);
      return 1;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  return method;
}

Handshake::Handshake(TlsSession session) : session_(std::move(session)) {
  BIO* bio = BIO_new(bio_method());
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  SSL_set_app_data(session_.get(), this);
  SSL_set_read_ahead(session_.get(), 0);
  // Finished in TLS 1.2, and tickets in TLS 1.3, go under the traffic keys. No nonce may be used twice, so
  // their records are counted.
  SSL_set_msg_callback(
      session_.get(), [](int is_sent, int, int kind, const void* bytes, size_t size, SSL* from, void*) {
        // The first message that a server sees is the client's first hello.
        if (kind == SSL3_RT_HANDSHAKE && SSL_is_server(from) == 1 && owner(from)->fingerprint_.text().empty())
          owner(from)->fingerprint_ = Ja4({static_cast<const char*>(bytes), size});
        if (kind != SSL3_RT_HEADER) return;
        std::uint64_t& count = is_sent != 0 ? owner(from)->secrets_.sent : owner(from)->secrets_.received;
        count = *static_cast<const std::uint8_t*>(bytes) == SSL3_RT_CHANGE_CIPHER_SPEC ? 0 : count + 1;
      });
}

void Handshake::on_secret(std::string_view line) {
  const bool is_clients = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_clients && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  CipherSuite::Secret& secret = is_clients ? secrets_.client : secrets_.server;
  secrets_seen_ +=
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, &line[line.rfind(' ') + 1], '\0');
  // At either end this one comes just after the client's Finished, the last record under other keys.
  if (is_clients) secrets_.sent = secrets_.received = 0;
}

Handshake::Step Handshake::advance(std::string_view& bytes, std::string& out) {
  input_ = &bytes;
  output_ = &out;
  // SSL_get_error takes whatever is in the thread's queue for this connection's failure.
  if (ERR_peek_error() != 0) ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  if (result == 1) return settle() ? Step::done : Step::failed;
  if (SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) return Step::needs_input;
  ERR_clear_error();
  return Step::failed;
}

bool Handshake::awaits_ticket(std::string_view bytes) {
  if (Resumption::keep(session_.get())) return false;
  std::string never_sent;  // Records has the keys now
  input_ = &bytes;
  output_ = &never_sent;
  char data = 0;
  ERR_clear_error();
  const int error = SSL_get_error(session_.get(), SSL_read(session_.get(), &data, 1));
  ERR_clear_error();
  input_ = nullptr;
  output_ = nullptr;
  return !Resumption::keep(session_.get()) && error == SSL_ERROR_WANT_READ;
}

bool Handshake::settle() {
  const SSL* ssl = session_.get();
  const SSL_SESSION* session = SSL_get_session(ssl);
  const auto suite = suite_of(SSL_get_current_cipher(ssl));
  if (!suite) return false;
  terms_ = {
      .suite = *suite, .is_tls13 = SSL_version(ssl) == TLS1_3_VERSION, .is_server = SSL_is_server(ssl) == 1};
  const int code = SSL_SESSION_get_max_fragment_length(session);
  if (code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096)
    terms_.max_fragment = 256 << code;
  if (terms_.is_tls13) return secrets_seen_ == 2;
  SSL_get_server_random(ssl, secrets_.randoms.data(), SSL3_RANDOM_SIZE);
  SSL_get_client_random(ssl, &secrets_.randoms[SSL3_RANDOM_SIZE], SSL3_RANDOM_SIZE);
  return SSL_SESSION_get_master_key(session, secrets_.master.data(), secrets_.master.size()) ==
         secrets_.master.size();
}

bool Handshake::has_chosen_http2() const {
  const unsigned char* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(session_.get(), &name, &size);
  return as_text({name, size}) == "h2";
}

std::unique_ptr<CertifiedClient> Handshake::client() const {
  return terms_.is_server ? certified_client(session_.get()) : nullptr;
}

}  // namespace seawall::proxy

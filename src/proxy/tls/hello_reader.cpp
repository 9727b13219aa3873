#include "proxy/tls/hello_reader.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace seawall::proxy {

// The extension is a list of one name: two bytes of length, a type, and two more of length. The real
// handshake checks those.
std::string name_in_hello(SSL* session) {
  constexpr size_t kBeforeName = 5;
  const unsigned char* bytes = nullptr;
  size_t size = 0;
  if (SSL_client_hello_get0_ext(session, TLSEXT_TYPE_server_name, &bytes, &size) != 1 || size <= kBeforeName)
    return "";
  return {bytes + kBeforeName, bytes + size};
}

int HelloReader::on_hello(SSL* session, int* /*alert*/, void*) {
  static_cast<HelloReader*>(SSL_get_app_data(session))->server_name_ = name_in_hello(session);
  return SSL_CLIENT_HELLO_RETRY;
}

void HelloReader::feed(std::string_view bytes) {
  static const auto context = [] {
    std::unique_ptr<SSL_CTX, TlsDeleter> made(SSL_CTX_new(TLS_server_method()));
    SSL_CTX_set_client_hello_cb(made.get(), on_hello, nullptr);
    return made;
  }();
  if (!session_) {
    session_.reset(SSL_new(context.get()));
    if (!session_) throw std::bad_alloc();
    SSL_set_bio(session_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_null()));
  }
  SSL_set_app_data(session_.get(), this);
  BIO_write(SSL_get_rbio(session_.get()), bytes.data(), static_cast<int>(bytes.size()));
  bytes_ += bytes.size();
  ERR_clear_error();
  const int result = SSL_accept(session_.get());
  needs_input_ = SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ && bytes_ < kMostBytes;
  ERR_clear_error();
}

}  // namespace seawall::proxy

// OpenSSL's handshake, run on bytes in memory. When it is over it hands its keys to Records, and can be
// freed.
#pragma once

#include <openssl/bio.h>

#include "proxy/tls/context.hpp"
#include "proxy/tls/ja4.hpp"
#include "proxy/tls/records.hpp"

namespace seawall::proxy {

class Handshake {
 public:
  enum class Step : std::uint8_t { needs_input, done, failed };

  /// Call once for each context whose sessions come here.
  static void prepare(SSL_CTX* context);

  explicit Handshake(TlsSession session);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  /// Takes from the front of `bytes`, never beyond the handshake's end. Appends what is to be sent to `out`.
  Step advance(std::string_view& bytes, std::string& out);

  /// These are for when it is done.
  [[nodiscard]] const Records::Terms& terms() const { return terms_; }
  [[nodiscard]] const Records::Secrets& secrets() const { return secrets_; }
  [[nodiscard]] std::unique_ptr<CertifiedClient> client() const;
  /// TLS 1.3's tickets come after the handshake, so a client shows it what arrives for as long as this says.
  [[nodiscard]] bool awaits_ticket(std::string_view bytes);
  /// Empty if the client named none.
  [[nodiscard]] const std::string& server_name() const { return server_name_; }
  [[nodiscard]] const Ja4& fingerprint() const { return fingerprint_; }
  [[nodiscard]] bool has_chosen_http2() const;

 private:
  static const BIO_METHOD* bio_method();
  void on_secret(std::string_view line);
  bool settle();

  TlsSession session_;
  std::string_view* input_ = nullptr;  // while it advances
  std::string* output_ = nullptr;
  std::string server_name_;
  Ja4 fingerprint_;
  int secrets_seen_ = 0;
  Records::Terms terms_;
  Records::Secrets secrets_;
};

}  // namespace seawall::proxy

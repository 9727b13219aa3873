#include "lab/traffic/tls/trust.hpp"

#include <openssl/rsa.h>
#include <openssl/x509.h>

#include "base/bytes.hpp"
#include "lab/traffic/tls/fields.hpp"

namespace seawall::lab::traffic::tls {

Trust::Trust(const std::string& ca_file, const std::string& server_name)
    : authorities_(X509_STORE_new(), X509_STORE_free) {
  if (X509_STORE_load_file(authorities_.get(), ca_file.c_str()) != 1)
    throw Error("cannot read the certificate authority {}", ca_file);
  X509_VERIFY_PARAM_set1_host(X509_STORE_get0_param(authorities_.get()), server_name.c_str(), 0);
}

EVP_PKEY& Trust::key_of(std::string_view certificates) {
  if (const auto known = keys_.find(certificates); known != keys_.end()) return *known->second;

  const Owned<STACK_OF(X509)> chain(sk_X509_new_null(),
                                    [](STACK_OF(X509) * all) { sk_X509_pop_free(all, X509_free); });
  std::string_view rest = certificates;
  take_prefixed(rest, 1);  // the request's context
  for (rest = take_prefixed(rest, 3); !rest.empty(); take_prefixed(rest, 2)) {
    const ByteView der = as_bytes(take_prefixed(rest, 3));
    const std::uint8_t* start = der.data();
    X509* const certificate = d2i_X509(nullptr, &start, static_cast<long>(der.size()));
    if (certificate == nullptr) throw Error("a certificate cannot be read");
    sk_X509_push(chain.get(), certificate);
  }
  X509* const leaf = sk_X509_value(chain.get(), 0);
  const Owned<X509_STORE_CTX> check(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), authorities_.get(), leaf, chain.get());
  if (X509_verify_cert(check.get()) != 1) {
    throw Error("certificate verify failed: {}",
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  return *keys_.emplace(certificates, Owned<EVP_PKEY>(X509_get_pubkey(leaf), EVP_PKEY_free)).first->second;
}

void Trust::check_signature(EVP_PKEY& key, std::string_view message, std::string_view transcript_hash) {
  constexpr size_t kEcdsaP384 = 0x0503;
  constexpr size_t kEd25519 = 0x0807;
  constexpr size_t kRsaPss = 0x0804;
  const size_t scheme = take_number(message, 2);
  const ByteView signature = as_bytes(take_prefixed(message, 2));
  const std::string content = std::string(64, ' ')
                                  .append("TLS 1.3, server CertificateVerify")
                                  .append(1, '\0')
                                  .append(transcript_hash);

  const Owned<EVP_MD_CTX> check(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_PKEY_CTX* settings = nullptr;
  const char* const hash = scheme == kEd25519 ? nullptr : scheme == kEcdsaP384 ? "SHA384" : "SHA256";
  if (EVP_DigestVerifyInit_ex(check.get(), &settings, hash, nullptr, nullptr, &key, nullptr) != 1 ||
      (scheme == kRsaPss && EVP_PKEY_CTX_set_rsa_padding(settings, RSA_PKCS1_PSS_PADDING) != 1) ||
      EVP_DigestVerify(check.get(), signature.data(), signature.size(), as_bytes(content).data(),
                       content.size()) != 1) {
    throw Error("the handshake's signature is wrong");
  }
}

}  // namespace seawall::lab::traffic::tls

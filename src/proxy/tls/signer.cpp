#include "proxy/tls/signer.hpp"

#include <algorithm>

#include "proxy/keys/digests.hpp"
#include "proxy/tls/wire.hpp"

namespace seawall::proxy {
namespace {

using identity::check_openssl;

constexpr std::uint16_t kEcdsaP256 = 0x0403;
constexpr std::uint16_t kRsaPss = 0x0804;

bool is_rsa(const CertifiedKey& pair) {
  return EVP_PKEY_get_base_id(pair.key.get()) == EVP_PKEY_RSA;
}

bool is_p256(const CertifiedKey& pair) {
  std::array<char, 64> curve{};
  return EVP_PKEY_get_group_name(pair.key.get(), curve.data(), curve.size(), nullptr) == 1 &&
         std::string_view(curve.data()) == SN_X9_62_prime256v1;
}

std::string entry_of(const Certificate& certificate) {
  Bytes der(i2d_X509(certificate.get(), nullptr));
  std::uint8_t* end = der.data();
  i2d_X509(certificate.get(), &end);
  return wire_vector(as_text(der), 3) + wire_vector("", 2);
}

}  // namespace

std::optional<Signer> Signer::of(const std::vector<CertifiedKey>& keys) {
  const bool is_only_key = keys.size() == 1;
  const auto key = is_only_key && is_rsa(keys.front()) ? keys.begin() : std::ranges::find_if(keys, is_p256);
  return key != keys.end() ? std::optional(Signer(*key, is_only_key)) : std::nullopt;
}

Signer::Signer(const CertifiedKey& key, bool is_only_key)
    : key_(EVP_PKEY_CTX_new(key.key.get(), nullptr)),
      scheme_(is_rsa(key) ? kRsaPss : kEcdsaP256),
      is_only_key_(is_only_key),
      most_signature_bytes_(EVP_PKEY_get_size(key.key.get())) {
  check_openssl(
      key_ && EVP_PKEY_sign_init(key_.get()) == 1 &&
          EVP_PKEY_CTX_set_signature_md(key_.get(), EVP_sha256()) == 1 &&
          (scheme_ != kRsaPss || (EVP_PKEY_CTX_set_rsa_padding(key_.get(), RSA_PKCS1_PSS_PADDING) == 1 &&
                                  EVP_PKEY_CTX_set_rsa_pss_saltlen(key_.get(), RSA_PSS_SALTLEN_DIGEST) == 1)),
      "prepare a key for signing");
  std::string entries = entry_of(key.certificate);
  for (const Certificate& issuer : key.issuers) entries += entry_of(issuer);
  certificate_ = wire_message(SSL3_MT_CERTIFICATE, wire_vector("", 1) + wire_vector(entries, 3));
}

bool Signer::suits(const UsualHello& hello) const {
  return hello.accepts_signature(scheme_) && (is_only_key_ || !hello.limits_certificates);
}

std::string Signer::proof(std::string_view transcript_hash) const {
  const std::string digest = digest_of(std::string(64, ' ')
                                           .append("TLS 1.3, server CertificateVerify")
                                           .append(1, '\0')
                                           .append(transcript_hash));
  Bytes signature(most_signature_bytes_);
  size_t size = signature.size();
  check_openssl(
      EVP_PKEY_sign(key_.get(), signature.data(), &size, as_bytes(digest).data(), digest.size()) == 1,
      "sign a handshake");
  return wire_message(SSL3_MT_CERTIFICATE_VERIFY,
                      wire_number(scheme_, 2) + wire_vector(as_text(signature).substr(0, size), 2));
}

}  // namespace seawall::proxy

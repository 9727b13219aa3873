#include "proxy/tls/cipher_suite.hpp"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <optional>

#include "base/bytes.hpp"
#include "identity/aead.hpp"
#include "identity/openssl.hpp"

namespace seawall::proxy {
namespace {

using identity::Aead;
using identity::check_openssl;
using identity::Owned;

constexpr std::array kCiphers = {Aead::Algorithm::aes_128_gcm, Aead::Algorithm::aes_256_gcm,
                                 Aead::Algorithm::chacha20_poly1305};
static_assert(CipherSuite::kTagBytes == Aead::kTagBytes);

OSSL_PARAM bytes_parameter(const char* name, const void* bytes, size_t size) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<void*>(bytes), size);
}

}  // namespace

// Algorithms are fetched once, because OpenSSL's lookup by name costs more than a derivation.
struct CipherSuite::Library {
  explicit Library(Id id)
      : cipher(kCiphers.at(static_cast<size_t>(id))),
        hash_name(id == Id::aes_256_gcm_sha384 ? "SHA384" : "SHA256"),
        secret_bytes(id == Id::aes_256_gcm_sha384 ? 48 : 32) {
    const std::array parameters{digest(), OSSL_PARAM_construct_end()};
    check_openssl(hmac && EVP_MAC_CTX_set_params(hmac.get(), parameters.data()) == 1,
                  "set up a cipher suite");
  }

  OSSL_PARAM digest() { return OSSL_PARAM_construct_utf8_string(OSSL_ALG_PARAM_DIGEST, hash_name.data(), 0); }

  Aead::Algorithm cipher;
  std::string hash_name;
  size_t secret_bytes;
  Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> hmac{
      EVP_MAC_CTX_new(Owned<EVP_MAC, EVP_MAC_free>(EVP_MAC_fetch(nullptr, "HMAC", nullptr)).get())};
  Owned<EVP_KDF, EVP_KDF_free> prf{EVP_KDF_fetch(nullptr, "TLS1-PRF", nullptr)};
};

CipherSuite& CipherSuite::of(Id id) {
  thread_local std::array<std::optional<CipherSuite>, kCiphers.size()> suites;
  std::optional<CipherSuite>& suite = suites.at(static_cast<size_t>(id));
  return suite ? *suite : suite.emplace(id);
}

CipherSuite::CipherSuite(Id id) : library_(std::make_unique<Library>(id)) {}
CipherSuite::~CipherSuite() = default;

size_t CipherSuite::key_bytes() const {
  return Aead::key_bytes(library_->cipher);
}

size_t CipherSuite::secret_bytes() const {
  return library_->secret_bytes;
}

void CipherSuite::seal(const Key& key, const Nonce& nonce, std::string_view header, std::span<char> text) {
  Aead(library_->cipher, key)
      .seal(nonce, as_bytes(header), {reinterpret_cast<std::uint8_t*>(text.data()), text.size() + kTagBytes});
}

bool CipherSuite::open(const Key& key, const Nonce& nonce, std::string_view header, std::string_view sealed,
                       char* into) {
  return Aead(library_->cipher, key)
      .open(nonce, as_bytes(header), as_bytes(sealed), reinterpret_cast<std::uint8_t*>(into));
}

void CipherSuite::expand(const Secret& secret, std::string_view label, std::span<std::uint8_t> out) {
  constexpr std::string_view kPrefix = "tls13 ";
  std::string info{'\0', static_cast<char>(out.size()), static_cast<char>(kPrefix.size() + label.size())};
  info.append(kPrefix).append(label).append({'\0', '\1'});  // no context, and HKDF's first block
  EVP_MAC_CTX* hmac = library_->hmac.get();
  Secret block;
  size_t written = 0;
  check_openssl(EVP_MAC_init(hmac, secret.data(), secret_bytes(), nullptr) == 1 &&
                    EVP_MAC_update(hmac, as_bytes(info).data(), info.size()) == 1 &&
                    EVP_MAC_final(hmac, block.data(), &written, block.size()) == 1,
                "derive a traffic key");
  std::copy_n(block.begin(), out.size(), out.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

void CipherSuite::prf(const Secret& master, std::string_view seed, std::span<std::uint8_t> out) const {
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(library_->prf.get()));
  const std::array parameters{
      library_->digest(), bytes_parameter(OSSL_KDF_PARAM_SECRET, master.data(), master.size()),
      bytes_parameter(OSSL_KDF_PARAM_SEED, seed.data(), seed.size()), OSSL_PARAM_construct_end()};
  check_openssl(EVP_KDF_derive(context.get(), out.data(), out.size(), parameters.data()) == 1,
                "derive traffic keys");
}

}  // namespace seawall::proxy

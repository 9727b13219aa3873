#include "proxy/tls/key_schedule.hpp"

#include "proxy/keys/digests.hpp"

namespace seawall::proxy {
namespace {

using identity::check_openssl;

CipherSuite& hasher() {
  return CipherSuite::of(CipherSuite::Id::aes_128_gcm_sha256);
}

}  // namespace

KeySchedule::KeySchedule(const Secret& resumed) {
  check_openssl(transcript_ && EVP_DigestInit_ex(transcript_.get(), sha256(), nullptr) == 1,
                "hash a handshake");
  hasher().mac(secret_, resumed.text(), secret_);
}

void KeySchedule::mix(const Secret& input) {
  hasher().mac(derive("derived"), input.text(), secret_);
}

void KeySchedule::add(std::string_view messages) {
  check_openssl(EVP_DigestUpdate(transcript_.get(), messages.data(), messages.size()) == 1,
                "hash a handshake");
}

std::string KeySchedule::transcript_hash() const {
  const decltype(transcript_) copy(EVP_MD_CTX_new());
  std::array<std::uint8_t, kHashBytes> hash;
  check_openssl(copy && EVP_MD_CTX_copy_ex(copy.get(), transcript_.get()) == 1 &&
                    EVP_DigestFinal_ex(copy.get(), hash.data(), nullptr) == 1,
                "hash a handshake");
  return {hash.begin(), hash.end()};
}

KeySchedule::Secret KeySchedule::derive(std::string_view label, std::string_view hash) const {
  return expand(secret_, label, hash);
}

KeySchedule::Secret KeySchedule::derive(std::string_view label) const {
  static const std::string of_nothing = digest_of("");
  return derive(label, of_nothing);
}

std::string KeySchedule::finished(const CipherSuite::Secret& base) const {
  Secret code{};
  hasher().mac(expand(base, "finished", ""), transcript_hash(), code);
  return std::string(code.text());
}

KeySchedule::Secret KeySchedule::expand(const CipherSuite::Secret& base, std::string_view label,
                                        std::string_view context) {
  Secret secret{};
  hasher().expand(base, label, std::span(secret.data(), kHashBytes), context);
  return secret;
}

}  // namespace seawall::proxy

#include "proxy/keys/digests.hpp"

#include <algorithm>

namespace seawall::proxy {
namespace {

constexpr size_t kDigestBytes = 32;

/// Fetched once, because OpenSSL's lookup by name costs more than hashing a request.
const EVP_MD* sha256() {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  return algorithm;
}

unsigned char* as_output(std::string& digest) {
  return reinterpret_cast<unsigned char*>(digest.data());
}

}  // namespace

std::string digest_of(std::string_view bytes) {
  std::string digest(kDigestBytes, '\0');
  EVP_Digest(bytes.data(), bytes.size(), as_output(digest), nullptr, sha256(), nullptr);
  return digest;
}

TailHasher::TailHasher(std::uint64_t limit) : limit_(limit) {
  EVP_DigestInit_ex(hash_.get(), sha256(), nullptr);
}

void TailHasher::add(std::string_view bytes) {
  const std::string_view covered = bytes.substr(0, limit_ - std::min(bytes_, limit_));
  EVP_DigestUpdate(hash_.get(), covered.data(), covered.size());
  bytes_ += bytes.size();
}

TailDigest TailHasher::finish(std::optional<std::uint64_t> whole_bytes) {
  std::string digest(kDigestBytes, '\0');
  EVP_DigestFinal_ex(hash_.get(), as_output(digest), nullptr);
  return {std::move(digest), std::min(bytes_, limit_), whole_bytes};
}

}  // namespace seawall::proxy

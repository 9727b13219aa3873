#include "proxy/keys/digests.hpp"

#include <absl/strings/ascii.h>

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

TrailersDigest TrailersDigest::of(std::vector<Field> trailers) {
  const auto hash = [&] {
    std::string text;
    write_body(text, {}, {Framing::Kind::chunked}, true, trailers);
    return digest_of(text);
  };
  std::string as_sent = hash();
  for (Field& field : trailers) absl::AsciiStrToLower(&field.name);
  return {hash(), std::move(as_sent)};
}

TailHasher::TailHasher(std::uint64_t limit) : limit_(limit) {
  EVP_DigestInit_ex(hash_.get(), sha256(), nullptr);
}

std::string_view TailHasher::covered_part(std::string_view bytes) const {
  return bytes.substr(0, limit_ - std::min(bytes_, limit_));
}

void TailHasher::add(std::string_view bytes) {
  EVP_DigestUpdate(hash_.get(), bytes.data(), covered_part(bytes).size());
  bytes_ += bytes.size();
}

std::string TailHasher::digest_with(std::string_view end) const {
  const decltype(hash_) copy(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_MD_CTX_copy_ex(copy.get(), hash_.get());
  EVP_DigestUpdate(copy.get(), end.data(), covered_part(end).size());
  std::string digest(kDigestBytes, '\0');
  EVP_DigestFinal_ex(copy.get(), as_output(digest), nullptr);
  return digest;
}

TailDigest TailHasher::finish(std::optional<std::uint64_t> whole_bytes, const TrailersDigest& trailers) {
  const size_t more = trailers.digest.size();
  if (whole_bytes) *whole_bytes += more;
  return {digest_with(trailers.digest), std::min(bytes_ + more, limit_), whole_bytes,
          digest_with(trailers.earlier_digest)};
}

}  // namespace seawall::proxy

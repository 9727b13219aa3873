// OpenSSL 3.0's newer interface allocates two contexts for each digest, which costs more than hashing a
// request.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "proxy/keys/digests.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace seawall::proxy {
namespace {

std::string final_digest(SHA256_CTX hash, std::string_view end) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256_Update(&hash, end.data(), end.size());
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &hash);
  return digest;
}

}  // namespace

std::string digest_of(std::string_view bytes) {
  SHA256_CTX hash;
  SHA256_Init(&hash);
  return final_digest(hash, bytes);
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
  SHA256_Init(&hash_);
}

std::string_view TailHasher::covered_part(std::string_view bytes) const {
  return bytes.substr(0, limit_ - std::min(bytes_, limit_));
}

void TailHasher::add(std::string_view bytes) {
  SHA256_Update(&hash_, bytes.data(), covered_part(bytes).size());
  bytes_ += bytes.size();
}

std::string TailHasher::digest_with(std::string_view end) const {
  return final_digest(hash_, covered_part(end));
}

TailDigest TailHasher::finish(std::optional<std::uint64_t> whole_bytes, const TrailersDigest& trailers) {
  const size_t more = trailers.digest.size();
  if (whole_bytes) *whole_bytes += more;
  return {digest_with(trailers.digest), std::min(bytes_ + more, limit_), whole_bytes,
          digest_with(trailers.earlier_digest)};
}

}  // namespace seawall::proxy

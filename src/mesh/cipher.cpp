#include "mesh/cipher.hpp"

#include <openssl/hmac.h>

#include <boost/endian/conversion.hpp>

#include "identity/openssl.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {
namespace {

using identity::Aead;
using identity::check_openssl;

static_assert(wire::kTagBytes == Aead::kTagBytes);

Aead::Nonce nonce_for(std::uint64_t counter) {
  Aead::Nonce nonce{};
  boost::endian::store_big_u64(nonce.data() + 4, counter);
  return nonce;
}

}  // namespace

Secret keyed_hash(ByteView key, ByteView message) {
  Secret hash{};
  check_openssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(),
                     hash.data(), nullptr) != nullptr,
                "compute an HMAC");
  return hash;
}

const Aead& Cipher::key_for(std::uint64_t counter) {
  const std::uint64_t epoch = counter >> kCounterBitsPerKey;
  if (latest_ != nullptr && epoch == latest_epoch_) return *latest_;
  EpochKey& key = keys_[epoch % keys_.size()];
  if (!key.aead || key.epoch != epoch) {
    const Secret derived = keyed_hash(secret_, wire::view(wire::U64(epoch)));
    key = {epoch, std::make_unique<Aead>(Aead::Algorithm::aes_256_gcm, derived)};
  }
  latest_ = key.aead.get();
  latest_epoch_ = epoch;
  return *latest_;
}

void Cipher::seal(std::uint64_t counter, ByteView header, std::span<std::uint8_t> body) {
  key_for(counter).seal(nonce_for(counter), header, body);
}

std::optional<ByteView> Cipher::open(std::uint64_t counter, ByteView header, ByteView body,
                                     std::span<std::uint8_t> out) {
  const std::uint64_t epoch = counter >> kCounterBitsPerKey;
  // A forged counter far away must not cost a key derivation.
  if (epoch > newest_epoch_ + 1 || epoch + 1 < newest_epoch_) return std::nullopt;
  if (body.size() <= wire::kTagBytes || body.size() - wire::kTagBytes > out.size()) return std::nullopt;

  if (!key_for(counter).open(nonce_for(counter), header, body, out.data())) return std::nullopt;
  newest_epoch_ = std::max(newest_epoch_, epoch);
  return out.first(body.size() - wire::kTagBytes);
}

}  // namespace seawall::mesh

#include "mesh/cipher.hpp"

#include <openssl/hmac.h>

#include <boost/endian/conversion.hpp>

#include "mesh/wire.hpp"

namespace seawall::mesh {

using identity::check_openssl;

Secret keyed_hash(ByteView key, ByteView message) {
  Secret hash{};
  check_openssl(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(),
                     hash.data(), nullptr) != nullptr,
                "compute an HMAC");
  return hash;
}

EVP_CIPHER_CTX* Cipher::start(std::uint64_t counter, ByteView header, bool encrypt) {
  const std::uint64_t epoch = counter >> kCounterBitsPerKey;
  EpochKey& key = keys_[epoch % keys_.size()];
  if (!key.context || key.epoch != epoch) {
    key = {epoch, decltype(key.context)(EVP_CIPHER_CTX_new())};
    const Secret derived = keyed_hash(secret_, wire::view(wire::U64(epoch)));
    check_openssl(
        EVP_CipherInit_ex2(key.context.get(), EVP_aes_256_gcm(), derived.data(), nullptr, encrypt, nullptr),
        "set a session key");
  }
  std::array<std::uint8_t, 12> nonce{};
  boost::endian::store_big_u64(nonce.data() + 4, counter);
  int size = 0;
  check_openssl(
      EVP_CipherInit_ex2(key.context.get(), nullptr, nullptr, nonce.data(), encrypt, nullptr) &&
          EVP_CipherUpdate(key.context.get(), nullptr, &size, header.data(), static_cast<int>(header.size())),
      "start a packet's cipher");
  return key.context.get();
}

void Cipher::seal(std::uint64_t counter, ByteView header, std::span<std::uint8_t> body) {
  EVP_CIPHER_CTX* context = start(counter, header, true);
  std::uint8_t* tag = body.last(wire::kTagBytes).data();
  int size = 0;
  check_openssl(
      EVP_CipherUpdate(context, body.data(), &size, body.data(), static_cast<int>(tag - body.data())) &&
          EVP_CipherFinal_ex(context, tag, &size) &&
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, wire::kTagBytes, tag),
      "seal a packet");
}

std::optional<ByteView> Cipher::open(std::uint64_t counter, ByteView header, ByteView body,
                                     std::span<std::uint8_t> out) {
  const std::uint64_t epoch = counter >> kCounterBitsPerKey;
  // A forged counter far away must not cost a key derivation.
  if (epoch > newest_epoch_ + 1 || epoch + 1 < newest_epoch_) return std::nullopt;
  if (body.size() <= wire::kTagBytes || body.size() - wire::kTagBytes > out.size()) return std::nullopt;

  const size_t plain_size = body.size() - wire::kTagBytes;
  EVP_CIPHER_CTX* context = start(counter, header, false);
  auto* tag = const_cast<std::uint8_t*>(body.data() + plain_size);
  int size = 0;
  if (EVP_CipherUpdate(context, out.data(), &size, body.data(), static_cast<int>(plain_size)) != 1 ||
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, wire::kTagBytes, tag) != 1 ||
      EVP_CipherFinal_ex(context, out.data(), &size) != 1) {
    return std::nullopt;
  }
  newest_epoch_ = std::max(newest_epoch_, epoch);
  return out.first(plain_size);
}

}  // namespace seawall::mesh

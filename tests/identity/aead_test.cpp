#include "identity/aead.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.hpp"
#include "identity/openssl.hpp"

namespace seawall::identity {
namespace {

class Aeads : public testing::TestWithParam<Aead::Algorithm> {
 protected:
  Aeads() {
    fill(key);
    fill(nonce);
  }

  void fill(std::span<std::uint8_t> bytes) { std::ranges::generate(bytes, std::ref(random)); }
  Bytes some_bytes(size_t size) {
    Bytes bytes(size);
    fill(bytes);
    return bytes;
  }

  Bytes sealed_by_openssl(const Bytes& header, Bytes text) {
    const std::array ciphers{EVP_aes_128_gcm(), EVP_aes_256_gcm(), EVP_chacha20_poly1305()};
    const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    const size_t size = text.size();
    text.resize(size + Aead::kTagBytes);
    int written = 0;
    check_openssl(
        EVP_EncryptInit_ex2(context.get(), ciphers.at(static_cast<size_t>(GetParam())), key.data(),
                            nonce.data(), nullptr) == 1 &&
            EVP_EncryptUpdate(context.get(), nullptr, &written, header.data(),
                              static_cast<int>(header.size())) == 1 &&
            EVP_EncryptUpdate(context.get(), text.data(), &written, text.data(), static_cast<int>(size)) ==
                1 &&
            EVP_EncryptFinal_ex(context.get(), &text[size], &written) == 1 &&
            EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, Aead::kTagBytes, &text[size]) == 1,
        "seal");
    return text;
  }

  Random random{1};
  Aead::Key key{};
  Aead::Nonce nonce{};
};

// The library has code of its own for each count of blocks, so every short length is tried.
TEST_P(Aeads, AgreeWithOpenSslUpToTheLengthOfARecord) {
  for (size_t size = 0; size < 17'000; size += size < 2100 ? 1 : 61) {
    fill(key);
    const Aead aead(GetParam(), key);
    const Bytes header = some_bytes(1 + size % 20);
    const Bytes plain = some_bytes(size);
    Bytes body = plain;
    body.resize(size + Aead::kTagBytes);
    aead.seal(nonce, header, body);
    ASSERT_EQ(body, sealed_by_openssl(header, plain)) << size;

    Bytes apart(size + 1, 0x55);
    ASSERT_TRUE(aead.open(nonce, header, body, apart.data())) << size;
    ASSERT_EQ(apart.back(), 0x55);
    ASSERT_TRUE(aead.open(nonce, header, body, body.data())) << size;
    for (const Bytes& opened : {apart, body})
      ASSERT_TRUE(std::ranges::equal(ByteView(opened).first(size), plain));
  }
}

TEST_P(Aeads, RejectAnyChangedByteAndAnyCut) {
  const Aead aead(GetParam(), key);
  Bytes header = some_bytes(13);
  Bytes sealed = sealed_by_openssl(header, some_bytes(100));
  Bytes out(100);
  for (const auto part : std::initializer_list<std::span<std::uint8_t>>{nonce, header, sealed}) {
    for (std::uint8_t& byte : part) {
      byte ^= 1;
      EXPECT_FALSE(aead.open(nonce, header, sealed, out.data()));
      byte ^= 1;
    }
  }
  for (size_t size = 0; size <= sealed.size(); ++size)
    EXPECT_EQ(aead.open(nonce, header, ByteView(sealed).first(size), out.data()), size == sealed.size());
}

INSTANTIATE_TEST_SUITE_P(, Aeads,
                         testing::Values(Aead::Algorithm::aes_128_gcm, Aead::Algorithm::aes_256_gcm,
                                         Aead::Algorithm::chacha20_poly1305));

}  // namespace
}  // namespace seawall::identity

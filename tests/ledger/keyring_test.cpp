#include "ledger/keys/keyring.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

namespace seawall::ledger {
namespace {

TEST(Keyring, ARequestIsTheSameInBothItsScopes) {
  const Keyring keyring({});
  const auto request_of = [&](std::string_view account, std::string_view credential) {
    const KeyedRequest request{.service = "api", .key = "k", .account = account, .credential = credential};
    return Keyring::request_of(keyring.key_of(request), keyring.binding_of(request));
  };
  EXPECT_EQ(request_of("A", "fields of A"), request_of("", "fields of A"));
  EXPECT_NE(request_of("A", "fields of A"), request_of("B", "fields of B"));
}

TEST(Keyring, EntriesOfTheFirstReleaseHaveNoTwins) {
  const std::string binding(32, 'x');
  EXPECT_NE(Keyring::request_of({1}, binding), Keyring::request_of({2}, binding));
}

TEST(Keyring, ANoteOpensWithoutWhatAnEarlierReleasePutAfterTheAccount) {
  using namespace std::string_literals;
  Keyring keyring({});
  const Key key{1};
  const std::string sealed =
      keyring.seal_note(key, {.service = "api", .key = "k2", .account = "A\0k1\0e5\0=abc"s}, 7);
  const Keyring::Note note = keyring.open_note(key, sealed).value();
  EXPECT_EQ(std::tie(note.service, note.key, note.account), std::tuple("api"s, "k2"s, "A"s));

  const std::array<std::uint8_t, 32> root{};
  std::array<std::uint8_t, 32> secret{};
  crypto_kdf_derive_from_key(secret.data(), secret.size(), 3, "swledger", root.data());
  const std::string nonce = sealed.substr(0, 8).append(as_text(key));
  const ByteView cipher = as_bytes(sealed).subspan(8);
  std::vector<std::uint8_t> plain(cipher.size() - crypto_aead_xchacha20poly1305_ietf_ABYTES);
  ASSERT_EQ(
      crypto_aead_xchacha20poly1305_ietf_decrypt(plain.data(), nullptr, nullptr, cipher.data(), cipher.size(),
                                                 nullptr, 0, as_bytes(nonce).data(), secret.data()),
      0);
  EXPECT_EQ(as_text(plain), "\7\0\0\0\3\0\2\0apik2A\0k1\0e5\0=abc"s);
}

}  // namespace
}  // namespace seawall::ledger

#include <gtest/gtest.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <cstring>

#include "base/random.hpp"
#include "tests/filter/example_site.hpp"

namespace seawall::filter {
namespace {

using namespace example;

Cookie issue(CookieOptions offered = {1460, 7, true}, uint32_t key_index = 1) {
  return Cookie::draft(kSlot, key_index, offered).sign(kKeys.keys[key_index], kFlow, kIsn);
}

TEST(SipHash, AgreesWithOpenSsl) {
  Random random(1);
  size_t size = 8;
  unsigned compression_rounds = 1;
  unsigned final_rounds = 3;
  const OSSL_PARAM parameters[] = {OSSL_PARAM_size_t(OSSL_MAC_PARAM_SIZE, &size),
                                   OSSL_PARAM_uint(OSSL_MAC_PARAM_C_ROUNDS, &compression_rounds),
                                   OSSL_PARAM_uint(OSSL_MAC_PARAM_D_ROUNDS, &final_rounds), OSSL_PARAM_END};
  for (int i = 0; i < 100; ++i) {
    const uint64_t key[] = {random(), random()};
    const uint64_t message[] = {random(), random() >> 8};
    uint64_t theirs = 0;
    ASSERT_TRUE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters, key, sizeof(key),
                          reinterpret_cast<const uint8_t*>(message), 15, reinterpret_cast<uint8_t*>(&theirs),
                          sizeof(theirs), nullptr));
    uint64_t ours = 0;
    siphash15(key[0], key[1], message[0], message[1], ours);
    EXPECT_EQ(ours, theirs);
  }
}

TEST(Cookie, NamesItsGatewayAndKey) {
  const Cookie cookie(issue().value());
  EXPECT_TRUE(cookie.holds(kKeys, kFlow, kIsn));
  EXPECT_EQ(cookie.gateway(), kSlot);
  EXPECT_EQ(cookie.key_index(), 1U);
}

TEST(Cookie, KeepsTheOptionsOfCommonClients) {
  EXPECT_EQ(issue({1460, 7, true}).options(), (CookieOptions{1340, 7, true}));
  EXPECT_EQ(issue({1360, 8, true}).options(), (CookieOptions{1340, 8, true}));
  EXPECT_EQ(issue({1240, 6, true}).options(), (CookieOptions{1220, 6, true}));
  EXPECT_EQ(issue({536, kNoWindowScale, true}).options(), (CookieOptions{536, kNoWindowScale, true}));
}

TEST(Cookie, HidesAtMostHalfOfAClientsWindow) {
  for (uint8_t scale = 4; scale <= 14; ++scale) {
    EXPECT_EQ(issue({1460, scale, true}).options(), (CookieOptions{1340, scale, true}));
    for (const uint16_t mss : {536, 1220})
      EXPECT_EQ(issue({mss, scale, true}).options(), (CookieOptions{mss, uint8_t(scale & ~1), true}));
  }
}

TEST(Cookie, NeverAgreesToMoreThanWasOffered) {
  for (uint32_t mss = 536; mss <= 0xffff; ++mss)
    ASSERT_LE(issue({static_cast<uint16_t>(mss)}).options().mss, mss);
  for (uint32_t scale = 0; scale < kNoWindowScale; ++scale) {
    const CookieOptions agreed = issue({1460, static_cast<uint8_t>(scale), true}).options();
    EXPECT_TRUE(agreed.window_scale == kNoWindowScale || agreed.window_scale <= scale) << scale;
  }
  EXPECT_EQ(issue({1460, kNoWindowScale, true}).options().window_scale, kNoWindowScale);
  EXPECT_FALSE(issue({1460, 7, false}).options().sack);
}

// Linux adds the sequence number to its hash, so that a lost first segment of up to 3 bytes can go unnoticed.
TEST(Cookie, DoesNotTakeALaterSegmentForTheFirst) {
  for (uint32_t lost_bytes = 1; lost_bytes <= 3000; ++lost_bytes) {
    ASSERT_FALSE(issue().holds(kKeys, kFlow, kIsn + lost_bytes)) << lost_bytes;
  }
}

// The top five bits choose the keys.
TEST(Cookie, FailsWithAnyOtherBitChanged) {
  for (int bit = 0; bit < 27; ++bit)
    EXPECT_FALSE(Cookie(issue().value() ^ 1U << bit).holds(kKeys, kFlow, kIsn));
}

TEST(Cookie, HoldsForOneFlowOnly) {
  EXPECT_FALSE(issue().holds(kKeys, {kClient + 1, kService, 40000, 443}, kIsn));
  EXPECT_FALSE(issue().holds(kKeys, {kClient, kService + 1, 40000, 443}, kIsn));
  EXPECT_FALSE(issue().holds(kKeys, {kClient, kService, 40001, 443}, kIsn));
  EXPECT_FALSE(issue().holds(kKeys, {kClient, kService, 40000, 80}, kIsn));
}

TEST(Cookie, OutlivesOneRotationAndNotTwo) {
  CookieKeys keys = kKeys;
  keys.keys[0] = {21, 22};
  EXPECT_TRUE(issue().holds(keys, kFlow, kIsn));
  keys.keys[1] = {23, 24};
  EXPECT_FALSE(issue().holds(keys, kFlow, kIsn));
}

TEST(Cookie, CannotBeMadeWithAnUnsetKey) {
  EXPECT_FALSE(Cookie::draft(kSlot, 0, {}).sign({}, kFlow, kIsn).holds({}, kFlow, kIsn));
}

TEST(Cookie, IsGuessedOnceInTwoMillionTries) {
  Random random(7);
  int hits = 0;
  for (uint32_t i = 0; i < 20U << Cookie::kMacBits; ++i) hits += Cookie(random()).holds(kKeys, kFlow, i);
  EXPECT_NEAR(hits, 20, 14);
}

}  // namespace
}  // namespace seawall::filter

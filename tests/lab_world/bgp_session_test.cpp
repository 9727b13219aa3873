#include "lab/world/neighbours/bgp_session.hpp"

#include <gtest/gtest.h>

#include "lab/world/wire/big_endian.hpp"

namespace seawall::lab::world {
namespace {

constexpr std::uint32_t kSiteAsn = 4'200'000'000;
const Bytes kService{24, 203, 0, 113};

Bytes message(std::uint8_t type, const Bytes& body = {}) {
  Bytes bytes(16, 0xff);
  append_number<std::uint16_t>(bytes, 19 + body.size());
  bytes.push_back(type);
  bytes.insert(bytes.end(), body.begin(), body.end());
  return bytes;
}

Bytes open_from(std::uint32_t asn) {
  Bytes body{4, 0x5b, 0xa0, 0, 9, 10, 0, 0, 1, 8, 2, 6, 65, 4};
  append_number<std::uint32_t>(body, asn);
  return message(1, body);
}

Bytes announce(const Bytes& prefix, std::uint8_t hops) {
  Bytes body{0, 0,    0, static_cast<std::uint8_t>(9 + 4 * hops), 0x40, 1,   1,
             0, 0x40, 2, static_cast<std::uint8_t>(2 + 4 * hops), 2,    hops};
  for (int hop = 0; hop < hops; ++hop) append_number<std::uint32_t>(body, kSiteAsn);
  body.insert(body.end(), prefix.begin(), prefix.end());
  return message(2, body);
}

struct BgpSessionTest : testing::Test {
  void establish() {
    session.handle_bytes(open_from(kSiteAsn), start);
    session.handle_bytes(message(4), start);
    ASSERT_TRUE(session.established());
  }

  Instant start;
  BgpSession session{{64500, kSiteAsn, IpAddress::from_v4(1), *IpAddress::parse("203.0.113.10")}, start};
};

TEST_F(BgpSessionTest, FollowsEachFamilyApart) {
  const auto update = [](std::uint8_t code, Bytes value) {
    value.insert(value.end(), {40, 0x20, 0x02, 203, 0, 113});
    Bytes body{0,
               0,
               0,
               static_cast<std::uint8_t>(3 + value.size()),
               0x80,
               code,
               static_cast<std::uint8_t>(value.size())};
    body.insert(body.end(), value.begin(), value.end());
    return message(2, body);
  };
  Bytes reach{0, 2, 1, 16};
  reach.resize(reach.size() + 16 + 1);
  establish();
  session.handle_bytes(update(14, reach), start);
  EXPECT_EQ(session.prepends(internet::kIpv6), 0);
  EXPECT_EQ(session.prepends(), std::nullopt);
  session.handle_bytes(announce(kService, 3), start);
  session.handle_bytes(update(15, {0, 2, 1}), start);
  EXPECT_EQ(session.prepends(internet::kIpv6), std::nullopt);
  EXPECT_EQ(session.prepends(), 2);
}

TEST_F(BgpSessionTest, FollowsAnnouncementsPrependsAndWithdrawals) {
  establish();
  EXPECT_EQ(session.prepends(), std::nullopt);
  session.handle_bytes(announce(kService, 1), start);
  EXPECT_EQ(session.prepends(), 0);
  for (const std::uint8_t byte : announce(kService, 4)) session.handle_bytes({&byte, 1}, start);
  EXPECT_EQ(session.prepends(), 3);
  session.handle_bytes(message(2, {0, 4, 24, 203, 0, 113, 0, 0}), start);
  EXPECT_EQ(session.prepends(), std::nullopt);
  EXPECT_FALSE(session.end());
}

TEST_F(BgpSessionTest, IgnoresOtherPrefixes) {
  establish();
  session.handle_bytes(announce({24, 192, 0, 2}, 1), start);
  EXPECT_EQ(session.prepends(), std::nullopt);
}

TEST_F(BgpSessionTest, DropsTheRouteAfterThreeSilentSeconds) {
  establish();
  session.handle_bytes(announce(kService, 1), start + 1s);
  session.poll_output();
  session.handle_time(start + 3999ms);
  EXPECT_EQ(session.prepends(), 0);
  EXPECT_EQ(session.poll_output(), message(4));
  session.handle_time(start + 4s);
  EXPECT_EQ(session.prepends(), std::nullopt);
  EXPECT_EQ(session.poll_output(), message(3, {4, 0}));
}

TEST_F(BgpSessionTest, RefusesTheWrongAs) {
  session.handle_bytes(open_from(64999), start);
  EXPECT_EQ(session.end(), "the site named the wrong AS");
}

TEST_F(BgpSessionTest, EndsOnAMalformedUpdate) {
  establish();
  session.handle_bytes(announce(kService, 1), start);
  session.handle_bytes(message(2, {0, 200}), start);
  EXPECT_EQ(session.end(), "the site sent a malformed message");
  EXPECT_EQ(session.prepends(), std::nullopt);
}

}  // namespace
}  // namespace seawall::lab::world

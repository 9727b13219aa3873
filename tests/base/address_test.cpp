#include "base/address.hpp"

#include <gtest/gtest.h>

namespace seawall {
namespace {

TEST(Address, RefusesFormsThatToolsReadDifferently) {
  for (const char* text :
       {"010.0.0.1", "10.1", "0x0a000001", "167772161", "192.0.2.256", "example.org", ""}) {
    EXPECT_FALSE(IpAddress::parse(text)) << text;
  }
}

TEST(Prefix, ClearsHostBits) {
  EXPECT_EQ(Prefix::parse("192.0.2.177/25")->to_string(), "192.0.2.128/25");
  EXPECT_EQ(Prefix::parse("2001:db8:ffff::1/33")->to_string(), "2001:db8:8000::/33");
  EXPECT_EQ(Prefix::parse("192.0.2.7")->length(), 32);
  EXPECT_FALSE(Prefix::parse("192.0.2.0/33"));
}

TEST(Prefix, ContainsOnlyItsOwnFamily) {
  const Prefix everything = *Prefix::parse("0.0.0.0/0");
  EXPECT_TRUE(everything.contains(*IpAddress::parse("192.0.2.1")));
  EXPECT_FALSE(everything.contains(*IpAddress::parse("::1")));
}

TEST(Endpoint, NeedsBracketsAroundIpv6) {
  EXPECT_EQ(Endpoint::parse("[2001:db8::1]:443")->to_string(), "[2001:db8::1]:443");
  EXPECT_EQ(Endpoint::parse("192.0.2.1:443")->port, 443);
  EXPECT_FALSE(Endpoint::parse("2001:db8::1:443"));
  EXPECT_FALSE(Endpoint::parse("192.0.2.1:65536"));
}

}  // namespace
}  // namespace seawall

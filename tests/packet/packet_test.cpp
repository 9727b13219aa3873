#include "packet/packet.hpp"

#include <gmock/gmock.h>

#include "packet/checksum.hpp"
#include "packet/flow_hash.hpp"

namespace seawall::packet {
namespace {

using testing::ElementsAreArray;

constexpr Ip kIp = {.source = 0xc6336401, .destination = 0xcb007101};
constexpr Ip kIp6 = {.source = {0x20010db800010002, 3}, .destination = {0x20010db8ffff0000, 1}};

TEST(Checksum, MatchesTheExampleOfRfc1071) {
  const Bytes bytes = {0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7};
  EXPECT_EQ(Checksum().add_bytes(bytes.data(), bytes.size()).finish(), 0xffff ^ 0xddf2);
  EXPECT_EQ(Checksum().add(0x0001f203).add(0xf4f5f6f7).finish(), 0xffff ^ 0xddf2);
}

TEST(Packet, TcpComesBackAsItWasBuilt) {
  const Bytes ip_options = {1, 1, 1, 0};
  TcpPacket sent = {kIp, 40000, 443, 1, 2, kSyn, 1000, {1460, 7, true, Timestamps{5, 6}}, as_bytes("odd")};
  sent.ip.options = ip_options;
  Bytes frame = build_frame({.vlans = {10, 20}}, build_tcp(sent));
  frame.resize(frame.size() + 5);  // padding

  const auto read = parse_tcp(ip_of_frame(frame));
  ASSERT_TRUE(read);
  EXPECT_TRUE(checksums_hold(ip_of_frame(frame)));
  EXPECT_EQ(read->inbound_flow(), (Flow{kIp.source, kIp.destination, 40000, 443}));
  EXPECT_EQ(read->options, sent.options);
  EXPECT_EQ(as_text(read->payload), "odd");
  EXPECT_THAT(read->ip.options, ElementsAreArray(ip_options));
}

TEST(Packet, AnyChangedByteBreaksAChecksumUntilItIsSetAgain) {
  for (const Bytes& packet : {build_tcp({.ip = kIp, .payload = as_bytes("x")}),
                              build_udp(kIp, 1, 2, as_bytes("x")), build_icmp(kIp, 8, 0, 1, as_bytes("x"))}) {
    for (size_t i = 0; i < packet.size(); ++i) {
      Bytes changed = packet;
      changed[i] ^= 1;
      EXPECT_FALSE(checksums_hold(changed)) << "byte " << i;
    }
    Bytes edited = packet;
    edited.back() = 'y';
    set_checksums(edited);
    EXPECT_TRUE(checksums_hold(edited));
  }
}

TEST(Packet, NothingCutShortParses) {
  const Bytes packet = build_tcp({.ip = kIp, .options = {.mss = 1460}});
  for (size_t size = 0; size < packet.size(); ++size) EXPECT_FALSE(parse_tcp(ByteView(packet).first(size)));
}

TEST(Packet, AFragmentIsNotReadAsTcp) {
  Ip later = kIp;
  later.fragment = 185;
  EXPECT_FALSE(parse_tcp(build_tcp({.ip = later})));
}

TEST(Packet, TooBigNamesTheFlowThatItQuotes) {
  const Bytes reply = build_tcp(
      {.ip = {kIp.destination, kIp.source}, .source_port = 443, .destination_port = 40000, .sequence = 77});
  const Bytes icmp = build_too_big({.source = 9, .destination = kIp.destination}, 1280, reply);
  const auto read = parse_too_big(icmp);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->flow, (Flow{kIp.source, kIp.destination, 40000, 443}));
  EXPECT_EQ(read->mtu, 1280);
  EXPECT_EQ(read->sequence, 77U);
}

TEST(Packet, AnAddressOfEitherFamilyComesBack) {
  for (const char* text : {"198.51.100.1", "2001:db8:1:2::3", "::1"}) {
    EXPECT_EQ(ip_address_of(address_of(*IpAddress::parse(text))).to_string(), text);
  }
  EXPECT_EQ(ip_address_of(kIp.source.network(24, 48)).to_string(), "198.51.100.0");
  EXPECT_EQ(ip_address_of(kIp6.source.network(24, 48)).to_string(), "2001:db8:1::");
}

TEST(Packet, Ipv6ChecksumsCoverBothWholeAddresses) {
  for (const Bytes& packet :
       {build_tcp({.ip = kIp6}), build_udp(kIp6, 1, 2, {}), build_icmp(kIp6, 128, 0, 1, {})}) {
    // The pseudo-header of RFC 8200, 8.1.
    Checksum sum;
    sum.add(packet.size() - sizeof(Ipv6Header)).add(packet[6]).add_bytes(&packet[8], packet.size() - 8);
    EXPECT_EQ(sum.finish(), 0);
    EXPECT_TRUE(checksums_hold(packet));
  }
}

TEST(Packet, TcpIsFoundBehindFourExtensionHeadersAndNoMore) {
  for (size_t count = 1; count <= 5; ++count) {
    Bytes chain(8 * count);
    for (size_t i = 0; i < count; ++i) chain[8 * i] = i + 1 < count ? kDestinationOptions : kTcp;
    TcpPacket sent = {.ip = kIp6, .source_port = 40000, .destination_port = 443};
    sent.ip.options = chain;
    const Bytes frame = build_frame({}, build_tcp(sent));
    const auto read = parse_tcp(ip_of_frame(frame));
    ASSERT_EQ(read.has_value(), count <= 4);
    if (read) EXPECT_EQ(read->inbound_flow(), sent.inbound_flow());
  }
}

TEST(Packet, Ipv6FragmentsAndMappedAddressesAreNoSegments) {
  TcpPacket sent = {.ip = kIp6};
  sent.ip.fragment = kMoreFragments | 5;
  EXPECT_EQ(parse_ip(build_tcp(sent))->ip.fragment, sent.ip.fragment);
  EXPECT_FALSE(parse_tcp(build_tcp(sent)));
  EXPECT_FALSE(parse_tcp(build_tcp({.ip = {.source = kIp.source, .destination = kIp6.destination}})));
}

TEST(Packet, Ipv6TooBigNamesTheFlowThatItQuotes) {
  const TcpPacket reply = {.ip = kIp6, .source_port = 443, .destination_port = 40000, .sequence = 77};
  const Bytes error = build_too_big({.source = {1, 1}, .destination = kIp6.source}, 1280, build_tcp(reply));
  const auto read = parse_too_big(error);
  ASSERT_TRUE(read);
  EXPECT_EQ(read->flow, reply.outbound_flow());
  EXPECT_EQ(read->mtu, 1280);
  EXPECT_EQ(read->sequence, 77U);
  EXPECT_EQ(hash_flow(reply.inbound_flow(), 9), hash_flow(reply.outbound_flow(), 9));
}

}  // namespace
}  // namespace seawall::packet

#include "packet/packet.hpp"

#include <gmock/gmock.h>

#include "packet/checksum.hpp"

namespace seawall::packet {
namespace {

using testing::ElementsAreArray;

constexpr Ip kIp = {.source = 0xc6336401, .destination = 0xcb007101};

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

}  // namespace
}  // namespace seawall::packet

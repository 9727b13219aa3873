#include "lab/traffic/leak_scanner.hpp"

#include "bench.hpp"
#include "lab/history/described.hpp"

namespace seawall::lab::test {
namespace {

class LeakScanner : public testing::Test {
 protected:
  /// "", the kind of position, or where the address was found.
  std::string scan(ByteView packet, bool encrypted = true) const {
    const auto leak = traffic::LeakScanner({&hidden, 1}, service, encrypted).scan_packet(packet);
    if (!leak) return "";
    return leak->position == history::Position::telling ? leak->where : history::name_of(leak->position);
  }
  [[nodiscard]] bool finds(std::string_view text) const {
    return traffic::LeakScanner({&hidden, 1}, service, true).scan_text(text, "").has_value();
  }

  IpAddress hidden = address("10.7.0.2");
  Endpoint service{address("203.0.113.10"), 443};
  packet::TcpPacket reply{
      .ip = {service.address.v4(), address("240.0.0.9").v4()}, .source_port = 443, .destination_port = 5000};
};

TEST_F(LeakScanner, FindsAnAddressInTheIpHeader) {
  EXPECT_EQ(scan(packet::build_tcp(reply)), "");
  EXPECT_EQ(scan(packet::build_udp({service.address.v4(), hidden.v4()}, 1, 7400, {})),
            "the destination address, in binary");
  const Bytes record_route{7, 7, 8, 10, 7, 0, 2, 0};
  reply.ip.options = record_route;
  EXPECT_EQ(scan(packet::build_tcp(reply)), "the IP header, at byte 23, in binary");
  reply.ip = {hidden.v4(), reply.ip.destination};
  EXPECT_EQ(scan(packet::build_tcp(reply)), "the source address, in binary");
}

TEST_F(LeakScanner, SettlesChanceByPosition) {
  packet::TcpPacket numbered = reply;
  numbered.sequence = hidden.v4();
  EXPECT_EQ(scan(packet::build_tcp(numbered)), "dictated");
  numbered.flags = packet::kSyn | packet::kAck;
  EXPECT_EQ(scan(packet::build_tcp(numbered)), "cookie");
  numbered.source_port = 179;
  EXPECT_EQ(scan(packet::build_tcp(numbered)), "the TCP header, at byte 24, in binary");
  reply.payload = hidden.bytes();
  EXPECT_EQ(scan(packet::build_tcp(reply)), "");
  EXPECT_EQ(scan(packet::build_tcp(reply), false), "the payload of IP protocol 6, at byte 40, in binary");
}

TEST_F(LeakScanner, ReadsIpv6AsStrictly) {
  const packet::Address own = internet::twin_of(service.address.v4());
  const packet::Address client = internet::twin_of(reply.ip.destination.v4());
  reply.ip = {own, client};
  EXPECT_EQ(scan(packet::build_tcp(reply)), "");
  for (const packet::Address& telling :
       {internet::twin_of(hidden.v4()), packet::Address(own.high, hidden.v4())}) {
    EXPECT_EQ(scan(packet::build_udp({telling, client}, 1, 1, {})), "the source address, in binary");
    EXPECT_EQ(scan(packet::build_udp({own, telling}, 1, 1, {})), "the destination address, in binary");
  }
  EXPECT_EQ(scan(packet::build_icmp(reply.ip, 1, 0, 0, hidden.bytes())),
            "an ICMP message, at byte 48, in binary");

  packet::TcpPacket other = reply;
  other.sequence = hidden.v4();
  other.flags = packet::kSyn | packet::kAck;
  const auto cookie = traffic::LeakScanner({&hidden, 1}, service, true).scan_packet(packet::build_tcp(other));
  EXPECT_EQ(cookie->position, history::Position::cookie);
  EXPECT_EQ(cookie->peer, (Endpoint{packet::ip_address_of(client), 5000}));

  other = reply;
  const Bytes extension{packet::kTcp, 0, 0x1e, 4, 10, 7, 0, 2};
  other.ip.options = extension;
  EXPECT_EQ(scan(packet::build_tcp(other)), "the payload of IP protocol 60, at byte 44, in binary");
  reply.payload = hidden.bytes();
  EXPECT_EQ(scan(packet::build_tcp(reply)), "");
  EXPECT_EQ(scan(packet::build_tcp(reply), false), "the payload of IP protocol 6, at byte 60, in binary");
}

TEST_F(LeakScanner, LooksInTcpOptions) {
  reply.flags = packet::kSyn | packet::kAck;
  reply.options.timestamps = {1, hidden.v4()};
  EXPECT_EQ(scan(packet::build_tcp(reply)), "dictated");
  reply.options.timestamps = {hidden.v4(), 1};
  Bytes packet = packet::build_tcp(reply);
  EXPECT_EQ(scan(packet), "cookie");
  *(std::ranges::search(packet, hidden.bytes()).begin() - 2) = 253;  // an experimental kind of option
  EXPECT_THAT(scan(packet), testing::StartsWith("the TCP header"));
}

TEST_F(LeakScanner, LooksInFramesThatAreNotIp) {
  Bytes arp(38, 0xff);
  arp.insert(arp.end(), hidden.bytes().begin(), hidden.bytes().end());
  EXPECT_EQ(scan(arp), "a frame that is not IP, at byte 38, in binary");
}

TEST_F(LeakScanner, LooksInPaddingAndInEitherByteOrder) {
  Bytes padded = packet::build_tcp(reply);
  padded.insert(padded.end(), {0, 2, 0, 7, 10});
  EXPECT_EQ(scan(padded), "the frame's padding, at byte 41, in binary");
}

TEST_F(LeakScanner, FindsTextEvenWhereCiphertextBelongs) {
  reply.payload = as_bytes("Location: http://10.7.0.2:8080/");
  EXPECT_EQ(scan(packet::build_tcp(reply)), "the payload of IP protocol 6, at byte 57, as text");
}

TEST_F(LeakScanner, TellsTheAddressFromOthersThatBeginAlike) {
  for (const char* text : {"10.7.0.2", "at 10.7.0.2.", "1.2.10.7.0.2", "[::ffff:10.7.0.2]"})
    EXPECT_TRUE(finds(text)) << text;
  for (const char* text : {"", ".", "10.7.0.21", "10.7.0.", "2.0.7.10", "0.7.0.2"})
    EXPECT_FALSE(finds(text)) << text;
}

TEST_F(LeakScanner, FindsTheOriginsIpv6AddressesAsText) {
  for (const char* text : {"2002:a07:2::1", "2002:0A07:0002:0000:0000:0000:0000:0001", "::FFFF:a07:2"})
    EXPECT_TRUE(finds(text)) << text;
  for (const char* text : {"2002:", "2002:a07", "2002:a07:", "2002:a07:21::1", "2002:200:70a::1", "12:a07:2"})
    EXPECT_FALSE(finds(text)) << text;
  reply.payload = as_bytes("Location: http://[2002:a07:2::1]:8080/");
  EXPECT_EQ(scan(packet::build_tcp(reply)), "the payload of IP protocol 6, at byte 58, as text");
}

TEST_F(LeakScanner, TakesAnyBytes) {
  Random random(1);
  for (int round = 0; round < 100'000; ++round) {
    Bytes packet = packet::build_tcp(reply);
    for (int edit = 0; edit < 4; ++edit) packet[random.below(packet.size())] = random();
    packet.resize(random.below(packet.size() + 1));
    packet.insert(packet.end(), hidden.bytes().begin(), hidden.bytes().end());
    packet.shrink_to_fit();
    ASSERT_NE(scan(packet, false), "");
  }
}

}  // namespace
}  // namespace seawall::lab::test

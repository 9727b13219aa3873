// What the filter does with IPv6 that it does not do with IPv4. The rules and the engines' agreement are
// tested for both families in their own files.
#include "base/random.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using namespace packet;
using testing::AllOf;
using testing::Ge;
using testing::Le;

class Ipv6 : public BothEngines {};
ON_BOTH_ENGINES(Ipv6);

/// `count` headers of `bytes` each, before TCP.
Bytes options_headers(size_t count, size_t bytes = 8) {
  Bytes chain(count * bytes);
  for (size_t i = 0; i < count; ++i) {
    chain[i * bytes] = i + 1 < count ? kDestinationOptions : kTcp;
    chain[i * bytes + 1] = bytes / 8 - 1;
  }
  return chain;
}

TcpPacket behind(const Bytes& chain, TcpPacket tcp, uint8_t first = kHopByHop) {
  tcp.ip.options = chain;
  tcp.ip.first_extension = first;
  return tcp;
}

TEST_P(Ipv6, ASynGetsACookieThatHoldsForNoOtherAddress) {
  const Bytes question = framed(build_tcp(syn(kFlow6)), {7});
  const Fate fate = rig.send(question);
  ASSERT_EQ(fate.verdict, Verdict::syn_answered);
  EXPECT_LE(fate.frame.size(), question.size());
  EXPECT_TRUE(checksums_hold(fate.output));
  const TcpPacket answer = parse_tcp(fate.output).value();
  EXPECT_EQ(answer.outbound_flow(), kFlow6);
  EXPECT_EQ(answer.options.mss, kMaxPacketBytes - 60);
  EXPECT_EQ(answer.sequence + 1, final_ack(kFlow6).acknowledgement);

  EXPECT_EQ(rig.send(framed(final_ack(kFlow6))).output, build_tcp(final_ack(kFlow6)));
  for (int bit = 0; bit < 96; ++bit) {
    TcpPacket other = final_ack(kFlow6);
    (bit < 64 ? other.ip.source.low : other.ip.source.high) ^= uint64_t{1} << bit % 64;
    EXPECT_EQ(rig.verdict(other), Verdict::unknown_flow) << bit;
  }
}

TEST_P(Ipv6, AShutDoorResetsOnlyItsOwnFamilyAndPassesRegulars) {
  rig.tables().set_doors(service6(), {}, 0, std::array{Door{kSlot, 1}});
  const Fate fate = rig.send(framed(syn(kFlow6)));
  ASSERT_EQ(fate.verdict, Verdict::syn_refused);
  EXPECT_TRUE(checksums_hold(fate.output));
  EXPECT_EQ(parse_tcp(fate.output)->flags, kRst | kAck);
  EXPECT_EQ(rig.verdict(syn()), Verdict::syn_answered);
  rig.tables().set_regulars(std::array{Prefix(ip_address_of(kClient6), 64)});
  EXPECT_EQ(rig.verdict(syn(kFlow6)), Verdict::syn_answered);
}

TEST_P(Ipv6, SegmentsAndTooBigErrorsPassWhileTheirFlowIsKnown) {
  ASSERT_TRUE(rig.tables().add_flow(kFlow6));
  EXPECT_EQ(rig.verdict(segment(kFlow6)), Verdict::established);
  EXPECT_EQ(rig.verdict(too_big_about(kFlow6)), Verdict::too_big);
  Flow other = kFlow6;
  ++other.client.low;
  EXPECT_EQ(rig.verdict(segment(other)), Verdict::unknown_flow);
  EXPECT_EQ(rig.verdict(too_big_about(other)), Verdict::unknown_flow);
  rig.tables().remove_flow(kFlow6);
  EXPECT_EQ(rig.verdict(segment(kFlow6)), Verdict::unknown_flow);
}

TEST_P(Ipv6, ExtensionHeadersAreWalkedWithinBounds) {
  EXPECT_EQ(rig.verdict(behind(options_headers(4), syn(kFlow6))), Verdict::syn_answered);
  EXPECT_EQ(rig.verdict(behind(options_headers(1, 64), syn(kFlow6))), Verdict::syn_answered);
  EXPECT_EQ(rig.verdict(behind(options_headers(5), syn(kFlow6))), Verdict::extension_header);
  EXPECT_EQ(rig.verdict(behind(options_headers(1, 72), syn(kFlow6))), Verdict::extension_header);
  EXPECT_EQ(rig.verdict(behind(options_headers(1), syn(kFlow6), kRoutingHeader)), Verdict::extension_header);

  rig.apply({rule_on("::/0", rules::Action::drop, {.source_port = {40000, 40000}})});
  EXPECT_EQ(rig.verdict(behind(options_headers(2), syn(kFlow6))), Verdict::rule_drop);
  EXPECT_EQ(rig.verdict(syn()), Verdict::syn_answered);
}

TEST_P(Ipv6, EachRefusalHasItsVerdict) {
  TcpPacket fragment = syn(kFlow6);
  fragment.ip.fragment = kMoreFragments;
  EXPECT_EQ(rig.verdict(fragment), Verdict::fragment);
  const Ip ip = syn(kFlow6).ip;
  EXPECT_EQ(rig.verdict(framed(build_udp(ip, 53, 443, {}))), Verdict::wrong_protocol);
  EXPECT_EQ(rig.verdict(framed(build_icmp(ip, 128, 0, 0, {}))), Verdict::wrong_protocol);
  EXPECT_EQ(rig.verdict(syn({kClient6, kService6, 1, 80})), Verdict::closed_port);
  for (const char* source : {"::", "::1", "::ffff:198.51.100.7", "ff02::1", "fe80::1", "2001:db8:ffff::2"}) {
    const Flow flow = {packet::address_of(*IpAddress::parse(source)), kService6, 1, 443};
    EXPECT_EQ(rig.verdict(syn(flow)), Verdict::bad_source) << source;
  }
  Bytes cut = framed(syn(kFlow6));
  cut.pop_back();
  EXPECT_EQ(rig.verdict(cut), Verdict::malformed);
}

TEST_P(Ipv6, AProviderMayHaveThousandsOfRules) {
  Random random(1);
  std::vector<Address> banned(1900);
  std::vector<rules::Change> changes;
  for (Address& address : banned) {
    address = {kClient6.high ^ random() >> 32, random()};
    changes.push_back(
        {{{Prefix(ip_address_of(address), std::array{47, 48, 56, 64, 128}[changes.size() % 5])}}});
  }
  rig.apply(changes);
  for (const Address& address : banned)
    ASSERT_EQ(rig.verdict(syn({address, kService6, 1, 443})), Verdict::rule_drop);
  EXPECT_EQ(rig.verdict(syn(kFlow6)), Verdict::syn_answered);
}

TEST(Ipv6Tables, WithoutThemNothingIsServedSinceNoRuleWouldApply) {
  NativeFilter filter({.flows = 1, .rules = {16, 16}});
  filter.tables().configure(mesh(), mesh().sites[0].machines[0], kMaxPacketBytes);
  open(filter.tables());
  filter.tables().alive_until(Instant::max());
  EXPECT_TRUE(filter.tables().lacks_ipv6());
  Bytes frame = framed(syn(kFlow6));
  EXPECT_EQ(filter.run(frame, Clock::now()).verdict, Verdict::not_for_us);
}

class Rotation : public testing::Test {
 protected:
  static constexpr int kLimit = 20;

  Rotation() {
    config::MeshConfig config = mesh();
    config.filter.syns_per_network_per_s = config.filter.handshakes_per_source_per_s = kLimit;
    rig.configure(config);
  }

  /// A new address within the client's prefix of that length.
  Flow flow_within(int length) {
    const uint64_t varied = length == 64 ? 0 : random() >> length;
    return {{kClient6.high ^ varied, random()}, kService6, static_cast<uint16_t>(random()), 443};
  }

  /// How many a second pass of 10,000, once the first burst is over.
  int passed(const std::function<TcpPacket()>& next) {
    int count = 0;
    for (int sent = 0; sent < 30'000; ++sent, rig.now += 100us)
      count += !is_dropped(rig.verdict(next())) && sent >= 20'000 ? 1 : 0;
    return count;
  }

  static auto about(int count) { return AllOf(Ge(count * 9 / 10), Le(count * 11 / 10)); }

  Rig rig{Engine::native};
  Random random{1};
};

TEST_F(Rotation, GainsABoundedNumberOfHandshakes) {
  EXPECT_THAT(passed([&] { return final_ack(flow_within(64)); }), about(kLimit));
  EXPECT_THAT(passed([&] { return final_ack(flow_within(48)); }), about(4 * kLimit));
  EXPECT_THAT(passed([&] { return final_ack(flow_within(32)); }), about(16 * kLimit));
}

TEST_F(Rotation, GainsABoundedNumberOfAnswers) {
  EXPECT_THAT(passed([&] { return syn(flow_within(48)); }), about(kLimit));
  EXPECT_THAT(passed([&] { return syn(flow_within(32)); }), about(16 * kLimit));
}

TEST_F(Rotation, WithinItsProviderHoldsUpNoRegular) {
  rig.tables().set_regulars(std::array{Prefix(ip_address_of(kClient6), 64)});
  for (int i = 0; i < 10; ++i) {
    while (!is_dropped(rig.verdict(syn(flow_within(32))))) continue;
    while (!is_dropped(rig.verdict(final_ack(flow_within(32))))) continue;
    EXPECT_EQ(rig.verdict(syn(flow_within(64))), Verdict::syn_answered);
    EXPECT_EQ(rig.verdict(final_ack(flow_within(64))), Verdict::handshake);
  }
}

TEST_F(Rotation, ShutsOutNoSolicitationFromARoutersGlobalAddress) {
  const auto icmp = [&](Address source, uint8_t hop_limit) {
    const Ip ip = {.source = source, .destination = {0x20010db8aaaa0000, 1}, .ttl = hop_limit};
    return rig.verdict(framed(build_icmp(ip, 135, 0, 0, Bytes(16))));
  };
  for (int sent = 0; sent < 250'000; ++sent) icmp(flow_within(32).client, 254);
  EXPECT_EQ(icmp(kClient6, 254), Verdict::host_limit);
  EXPECT_EQ(icmp(kClient6, 255), Verdict::host);
}

}  // namespace
}  // namespace seawall::filter

// What becomes of each kind of frame.
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using namespace packet;

constexpr Flow kStranger = {kClient, kService, 40001, 443};
const Bytes kRecordRoute = {7, 7, 4, 0, 0, 0, 0, 0};

Bytes edited(TcpPacket tcp, const std::function<void(TcpPacket&)>& edit) {
  edit(tcp);
  return framed(tcp);
}

Bytes with_byte(Bytes frame, size_t offset, uint8_t value) {
  frame[offset] = value;
  return frame;
}

Bytes cut(Bytes frame, size_t size) {
  frame.resize(size);
  return frame;
}

Bytes ipv6(uint8_t next_header, uint16_t port) {
  Bytes ip(60);
  ip[0] = 0x60;
  ip[6] = next_header;
  ip[8] = 0x20;
  ip[43] = port;
  return framed(ip, {}, kEtherIpv6);
}

struct Case {
  const char* what;
  Bytes frame;
  Verdict verdict;
};

class Verdicts : public BothEngines {
 protected:
  void expect(const std::vector<Case>& cases) {
    rig.tables().add_flow(kFlow);
    for (const Case& each : cases) EXPECT_EQ(rig.verdict(each.frame), each.verdict) << each.what;
  }
};
ON_BOTH_ENGINES(Verdicts);

TEST_P(Verdicts, CleanTrafficPassesInEveryShape) {
  const Bytes full(1340);
  expect({
      {"SYN", framed(syn()), Verdict::syn_answered},
      {"SYN with ECN", edited(syn(), [](auto& tcp) { tcp.flags |= 0xc0; }), Verdict::syn_answered},
      {"final ACK", framed(final_ack(kStranger)), Verdict::handshake},
      {"final ACK on reused ports", framed(final_ack()), Verdict::handshake},
      {"segment", framed(segment(kFlow)), Verdict::established},
      {"full segment", edited(segment(kFlow), [&](auto& tcp) { tcp.payload = full; }), Verdict::established},
      {"reset", framed(segment(kFlow, kRst)), Verdict::established},
      {"one tag", framed(build_tcp(segment(kFlow)), {5}), Verdict::established},
      {"two tags", framed(build_tcp(segment(kFlow)), {5, 6}), Verdict::established},
      {"IP options", edited(segment(kFlow), [](auto& tcp) { tcp.ip.options = kRecordRoute; }),
       Verdict::established},
      {"too big, quoting 8 bytes", too_big_about(kFlow), Verdict::too_big},
  });
}

TEST_P(Verdicts, TheFloodIsDropped) {
  const Ip ip = {kClient, kService};
  const Bytes jumbo(8900);
  expect({
      {"ACK", framed(segment(kStranger)), Verdict::unknown_flow},
      {"tagged ACK", framed(build_tcp(segment(kStranger)), {5}), Verdict::unknown_flow},
      {"RST", framed(segment(kStranger, kRst)), Verdict::unknown_flow},
      {"RST with a cookie", edited(final_ack(kStranger), [](auto& tcp) { tcp.flags |= kRst; }),
       Verdict::unknown_flow},
      {"FIN alone", framed(segment(kFlow, kFin)), Verdict::bad_flags},
      {"no flags", framed(segment(kFlow, 0)), Verdict::bad_flags},
      {"SYN-ACK", framed(segment(kFlow, kSyn | kAck)), Verdict::bad_flags},
      {"SYN-FIN", framed(segment(kFlow, kSyn | kFin)), Verdict::bad_flags},
      {"other port", framed(syn({kClient, kService, 1, 22})), Verdict::closed_port},
      {"other address", framed(syn({kClient, kService + 1, 1, 443})), Verdict::closed_port},
      {"UDP", framed(build_udp(ip, 53, 443, {})), Verdict::wrong_protocol},
      {"jumbo UDP", framed(build_udp(ip, 53, 443, jumbo)), Verdict::wrong_protocol},
      {"segment after a raised MSS",
       edited(segment(kFlow), [&](auto& tcp) { tcp.payload = ByteView(jumbo).first(1460); }),
       Verdict::established},
      {"jumbo segment", edited(segment(kFlow), [&](auto& tcp) { tcp.payload = jumbo; }), Verdict::oversized},
      {"GRE", framed(build_ip(ip, kGre, Bytes(8))), Verdict::wrong_protocol},
      {"ping", framed(build_icmp(ip, 8, 0, 0, {})), Verdict::wrong_protocol},
      {"too big, about no flow", too_big_about(kStranger), Verdict::unknown_flow},
      {"first fragment", edited(segment(kFlow), [](auto& tcp) { tcp.ip.fragment = kMoreFragments; }),
       Verdict::fragment},
      {"later fragment", edited(segment(kFlow), [](auto& tcp) { tcp.ip.fragment = 100; }), Verdict::fragment},
      {"from ourselves", framed(syn({kService, kService, 443, 443})), Verdict::bad_source},
      {"from multicast", framed(syn({0xe0000001, kService, 1, 443})), Verdict::bad_source},
      {"three tags", framed(build_tcp(syn()), {1, 2, 3}), Verdict::not_for_us},
      {"cut short", cut(framed(syn()), 60), Verdict::malformed},
      {"short IP header", with_byte(framed(syn()), 14, 0x44), Verdict::malformed},
      {"short TCP header", with_byte(framed(syn()), 46, 0x40), Verdict::malformed},
      {"TCP header past the end", with_byte(framed(syn()), 46, 0xf0), Verdict::malformed},
  });
}

TEST_P(Verdicts, TheHostKeepsItsOwnTrafficEvenWithNoDaemonAndEveryoneBlocked) {
  rig.tables().alive_until({});
  rig.tables().serve_until({});
  rig.apply({rule_on("0.0.0.0/0", rules::Action::drop)});
  expect({
      {"ARP", framed(Bytes(28), {}, kEtherArp), Verdict::host},
      {"tagged ARP", framed(Bytes(28), {5}, kEtherArp), Verdict::host},
      {"LACP", framed(Bytes(110), {}, kEtherLacp), Verdict::host},
      {"BGP", framed(segment({kNeighbour, kHost, 179, 50000})), Verdict::host},
      {"BFD", framed(build_udp({kNeighbour, kHost}, 49152, 3784, {})), Verdict::host},
      {"a tunnel", framed(build_udp({kGateway, kHost}, 7400, 50000, {})), Verdict::host},
      {"SSH", framed(syn({kClient, kHost, 50000, 22})), Verdict::host},
      {"too big, for the host", too_big_about({kClient, kHost, 50000, 22}), Verdict::host},
      {"neighbour discovery", ipv6(kIcmpv6, 0), Verdict::host},
      {"SSH over IPv6", ipv6(kTcp, 22), Verdict::host},
      {"UDP over IPv6", ipv6(kUdp, 22), Verdict::not_for_us},
      {"a stranger's BGP", framed(syn({kClient, kHost, 50000, 179})), Verdict::not_for_us},
      {"a stranger's UDP", framed(build_udp({kClient, kHost}, 53, 22, {})), Verdict::not_for_us},
      {"a neighbour to the service", framed(build_udp({kNeighbour, kService}, 1, 1, {})),
       Verdict::wrong_protocol},
  });
}

TEST_P(Verdicts, AWindowKeepsOutOnlyItsOwnFlowsFarSegments) {
  const auto drops_of = [&](const Flow& flow, uint32_t distance, const Flow& flooded) {
    rig.tables().add_flow(flow);
    TcpPacket tcp = segment(flow);
    tcp.sequence += distance;
    int drops = 0;
    for (int i = 0; i < 100; ++i) {
      rig.tables().set_window(flooded, kIsn, tcp.acknowledgement, rig.now = Clock::now());
      drops += rig.verdict(tcp) == Verdict::flow_limit ? 1 : 0;
    }
    return drops;
  };
  for (const Flow& flow : {kFlow, kFlow6}) {
    Flow beside = flow;
    ++beside.client_port;
    EXPECT_GT(drops_of(flow, 1U << 30, flow), 0);
    EXPECT_EQ(drops_of(flow, -(1U << 24), flow), 0);
    EXPECT_EQ(drops_of(beside, 1U << 30, flow), 0);
  }
}

TEST_P(Verdicts, AWithdrawnSiteWithoutALeaseTakesNoNewClient) {
  rig.tables().serve_until(Instant::max(), rig.now - 1s);
  expect({{"SYN", framed(syn()), Verdict::no_lease}, {"final ACK", framed(final_ack()), Verdict::handshake}});
}

TEST_P(Verdicts, NothingIsServedWithoutALeaseOrADaemon) {
  rig.tables().serve_until(rig.now - 1s);
  expect({{"SYN", framed(syn()), Verdict::no_lease},
          {"final ACK", framed(final_ack()), Verdict::no_lease},
          {"segment", framed(segment(kFlow)), Verdict::no_lease}});
  rig.tables().serve_until(Instant::max());
  rig.tables().alive_until(rig.now - 1s);
  expect({{"SYN", framed(syn()), Verdict::daemon_silent},
          {"segment", framed(segment(kFlow)), Verdict::daemon_silent}});
}

TEST_P(Verdicts, AForwardedPacketComesUpWholeAndWithoutPadding) {
  rig.tables().add_flow(kFlow);
  for (const size_t size : {0, 1, 48, 49, 560, 561, 1340}) {
    const Bytes payload(size, 'x');
    TcpPacket tcp = segment(kFlow);
    tcp.payload = payload;
    const Bytes ip = build_tcp(tcp);
    EXPECT_EQ(rig.send(cut(framed(ip, {9}), 18 + ip.size() + 6)).output, ip) << size;
  }
}

TEST_P(Verdicts, TheSecondSegmentPassesOnlyBehindItsHandshake) {
  TcpPacket second = final_ack();
  second.sequence += 1340;
  EXPECT_EQ(rig.verdict(second), Verdict::unknown_flow);
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::handshake);
  EXPECT_EQ(rig.verdict(second), Verdict::established);
  ++second.acknowledgement;
  EXPECT_EQ(rig.verdict(second), Verdict::unknown_flow);
}

TEST_P(Verdicts, ACookieOfAnEndedRunPassesWhileItsKeysAreKept) {
  const CookieKeys later = {.keys = {{1, 2}, {3, 4}}};
  rig.tables().set_keys(kSlot, {});
  rig.tables().set_former_keys(kSlot, std::array{later, CookieKeys(), later, kKeys});
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::handshake);
  TcpPacket forged = final_ack();
  ++forged.source_port;
  EXPECT_EQ(rig.verdict(forged), Verdict::unknown_flow);
  rig.tables().set_former_keys(kSlot, std::array{later});
  EXPECT_NE(rig.verdict(final_ack()), Verdict::handshake);
}

TEST_P(Verdicts, ACookieDiesWithItsGatewaysRun) {
  rig.tables().set_keys(kSlot, {.keys = {{1, 2}, {3, 4}}});
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::unknown_flow);
}

TEST_P(Verdicts, FlowsKeepTheirServiceThroughAReload) {
  rig.tables().add_flow(kFlow);
  config::MeshConfig changed = mesh();
  changed.services.insert(changed.services.begin(), {.endpoint = {IpAddress::from_v4(kService), 80}});
  rig.configure(changed);
  EXPECT_EQ(rig.verdict(segment(kFlow)), Verdict::established);
  EXPECT_EQ(rig.verdict(segment({kClient, kService, kFlow.client_port, 80})), Verdict::unknown_flow);
}

}  // namespace
}  // namespace seawall::filter

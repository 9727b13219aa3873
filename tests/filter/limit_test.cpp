// The limits that a site applies by itself, on a virtual clock.
#include <deque>
#include <thread>

#include "base/random.hpp"
#include "filter/strain.hpp"
#include "tests/filter/rig.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using namespace packet;
using testing::AllOf;
using testing::Ge;
using testing::Le;

class Limits : public testing::Test {
 protected:
  Limits() {
    config.filter.syns_per_network_per_s = 100;
    config.filter.handshakes_per_source_per_s = 50;
    config.filter.packets_per_flow_per_s = 200;
    config.filter.packets_per_source_per_s = 500;
    rig.configure(config);
  }

  /// Sends 10,000 packets a second, and returns how many were not dropped.
  int passed_in(Duration duration, const std::function<TcpPacket()>& next) {
    int passed = 0;
    for (const Instant end = rig.now + duration; rig.now < end; rig.now += 100us) {
      passed += is_dropped(rig.verdict(next())) ? 0 : 1;
    }
    return passed;
  }

  TcpPacket forged_syn(uint32_t source) {
    TcpPacket tcp = syn({source, kService, static_cast<uint16_t>(random()), 443});
    tcp.sequence = random();
    return tcp;
  }

  config::MeshConfig config = mesh();
  Rig rig{Engine::native};
  Random random{1};
};

TEST_F(Limits, AVictimsNetworkGetsBoundedReflection) {
  const int answers = passed_in(5s, [&] { return forged_syn(kClient ^ random.below(256)); });
  EXPECT_THAT(answers, AllOf(Ge(500), Le(605)));
}

TEST_F(Limits, NoSequenceNumberMakesASynPassForAnotherFlowsRepeat) {
  const auto use_up_allowance = [&] {
    while (!is_dropped(rig.verdict(forged_syn(kClient)))) continue;
  };
  int answered = 0;
  for (uint16_t port = 2000; port < 2040; port += 2) {
    TcpPacket first = syn({kClient, kService, port, 443});
    TcpPacket other = first;
    other.source_port = port + 1;
    other.sequence ^= 1 << 8;
    use_up_allowance();
    ASSERT_EQ(rig.verdict(first), Verdict::syn_limit);
    rig.now += 1s;
    use_up_allowance();
    answered += is_dropped(rig.verdict(other)) ? 0 : 1;
  }
  EXPECT_EQ(answered, 0);
}

TEST(Strays, AreShownToTheDaemonOnlyWithDataAndWithinTheRulesAndALimit) {
  Rig rig(Engine::xdp);
  rig.apply({rule_on("198.51.100.8/32", rules::Action::drop)});
  const Bytes data(100);
  const auto is_shown = [&](uint32_t source, uint8_t flags, ByteView payload) {
    TcpPacket tcp = segment({source, kService, 40000, 443}, flags);
    tcp.payload = payload;
    EXPECT_EQ(rig.verdict(tcp), Verdict::unknown_flow);
    return !std::exchange(rig.shown, {}).empty();
  };
  EXPECT_TRUE(is_shown(kClient, kAck, data));
  EXPECT_FALSE(is_shown(kClient, kAck, {}));
  EXPECT_FALSE(is_shown(kClient, kAck | kRst, data));
  EXPECT_FALSE(is_shown(kClient + 1, kAck, data));
  const Instant start = Clock::now();
  int shown = 0;
  for (int sent = 0; sent < 1000; ++sent) shown += is_shown(kClient, kAck, data) ? 1 : 0;
  EXPECT_LE(shown, 100 * (1.1 + to_seconds(Clock::now() - start)));
}

TEST(Strays, AreShownThoughAFloodOfForgedDataSurroundsThem) {
  Rig rig(Engine::xdp);
  const Bytes data(100);
  const auto is_shown = [&](uint32_t source) {
    TcpPacket tcp = segment({source, kService, 40000, 443}, kAck);
    tcp.payload = data;
    EXPECT_EQ(rig.verdict(tcp), Verdict::unknown_flow);
    return !std::exchange(rig.shown, {}).empty();
  };
  int shown = 0;
  for (int repeat = 0; repeat < 3; ++repeat) {
    for (uint32_t network = 1; network < 200; ++network) is_shown(kClient + (network << 8));
    shown += is_shown(kClient) ? 1 : 0;
  }
  test::OpenBug bug("forged data uses up the sightings, and a reset takes three");
  bug.expect_at_most("sightings missed", 3 - shown, 0, 3);
  std::this_thread::sleep_for(1s);
  EXPECT_TRUE(is_shown(kClient)) << "after the flood";
}

TEST(Strays, DrawOnTheAnswersThatTheirNetworkMayHave) {
  config::MeshConfig config = mesh();
  config.filter.syns_per_network_per_s = 5;
  Rig rig(Engine::xdp);
  rig.configure(config);
  const Bytes data(100);
  const Instant start = Clock::now();
  int shown = 0;
  for (uint32_t sent = 0; sent < 100; ++sent) {
    TcpPacket tcp = segment({kClient ^ sent, kService, 40000, 443}, kAck);
    tcp.payload = data;
    EXPECT_EQ(rig.verdict(tcp), Verdict::unknown_flow);
    shown += std::exchange(rig.shown, {}).empty() ? 0 : 1;
  }
  EXPECT_GE(shown, 5);
  EXPECT_LE(shown, 5 * (1.3 + to_seconds(Clock::now() - start)));
}

TEST_F(Limits, NoRoutedFloodShutsOutNeighbourDiscovery) {
  const auto icmp_from = [&](uint16_t first, uint32_t next) {
    Bytes ip(60);
    auto& header = *reinterpret_cast<Ipv6Header*>(ip.data());
    ip[0] = 0x60;
    header.next_header = kIcmpv6;
    header.source.high = uint64_t{first} << 48 | next << 8;
    return rig.verdict(framed(ip, {}, kEtherIpv6));
  };
  for (uint32_t sent = 0; sent < 210'000; ++sent) icmp_from(0xfd00, sent);
  EXPECT_EQ(icmp_from(0xfd00, 0), Verdict::host_limit);
  EXPECT_EQ(icmp_from(0xfe80, 0), Verdict::host);
}

TEST_F(Limits, AFloodFromEverywhereAtAnOpenHostPortIsBoundedAndSparesTheNeighbours) {
  int passed = 0;
  for (uint32_t sent = 0; sent < 300'000; ++sent)
    passed += rig.verdict(syn({0x0b000000 + (sent << 8), kHost, 50000, 22})) == Verdict::host ? 1 : 0;
  EXPECT_THAT(passed, AllOf(Ge(200'000), Le(200'001)));
  EXPECT_EQ(rig.verdict(syn({kNeighbour, kHost, 50000, 179})), Verdict::host);
}

TEST_F(Limits, RefusalsAreBoundedToo) {
  rig.tables().set_doors(service(), {}, 0);
  EXPECT_LE(passed_in(5s, [&] { return forged_syn(kClient); }), 605);
}

TEST_F(Limits, AFloodThatRepeatsItsSynsAtMostDoublesTheBound) {
  uint32_t next = 0;
  const int answers =
      passed_in(5s, [&] { return syn({kClient, kService, static_cast<uint16_t>(++next % 5000), 443}); });
  EXPECT_LE(answers, 1210);
}

TEST_F(Limits, AClientWhoseAddressIsForgedConnectsOnARepeatedSyn) {
  const auto flood = [&] { return forged_syn(kClient); };
  passed_in(2s, flood);
  std::vector<Flow> waiting;
  for (uint16_t port = 1; port <= 40; ++port) waiting.push_back({kClient, kService, port, 443});
  const auto try_all = [&] {
    const auto answered = std::ranges::partition(
        waiting, [&](const Flow& flow) { return rig.verdict(syn(flow)) != Verdict::syn_answered; });
    for (const Flow& flow : answered) EXPECT_EQ(rig.verdict(final_ack(flow)), Verdict::handshake);
    waiting.erase(answered.begin(), answered.end());
  };
  try_all();
  EXPECT_GE(waiting.size(), 38U);
  passed_in(1s, flood);
  try_all();
  EXPECT_THAT(waiting, testing::IsEmpty());
}

TEST_F(Limits, AClientConnectsThoughAFloodFromItsNetworkRepeatsItsSyns) {
  uint32_t next = 0;
  const auto flood = [&] { return syn({kClient + 1, kService, static_cast<uint16_t>(++next % 5000), 443}); };
  passed_in(3s, flood);
  std::vector<Flow> waiting;
  for (uint16_t port = 1; port <= 40; ++port) waiting.push_back({kClient, kService, port, 443});
  for (const Duration backoff : {1s, 1s, 2s, 4s}) {
    passed_in(backoff, flood);
    std::erase_if(waiting, [&](const Flow& flow) { return rig.verdict(syn(flow)) == Verdict::syn_answered; });
  }
  test::OpenBug bug("a forged SYN that is repeated looks like a client's");
  bug.expect_at_most("locked out", waiting.size(), 0, 40);
  EXPECT_EQ(rig.verdict(syn({kClient + 256, kService, 1, 443})), Verdict::syn_answered)
      << "in another network";
  passed_in(2s, [] { return syn({kClient + 256, kService, 1, 443}); });
  for (const Flow& flow : waiting)
    EXPECT_EQ(rig.verdict(syn(flow)), Verdict::syn_answered) << "after the flood";
}

TEST_F(Limits, ReplayedHandshakesEarnBoundedRefunds) {
  config.filter.handshakes_per_source_per_s = config.filter.packets_per_source_per_s = 100'000;
  rig.configure(config);
  uint16_t port = 0;
  const int answers = passed_in(5s, [&] {
    rig.verdict(final_ack({kClient, kService, ++port, 443}));
    return forged_syn(kClient);
  });
  EXPECT_THAT(answers, AllOf(Ge(4000), Le(605 * (1 + kRefundsPerAnswer))));
}

// At the default limit, a network is charged for a sample of its SYNs until it is watched.
TEST_F(Limits, NoPatternOfSynsSlipsPastTheSampling) {
  rig.configure(mesh());
  EXPECT_NEAR(passed_in(200ms, [] { return syn(); }), 2000, 50) << "under the burst";
  for (const Duration pause : {0ms, 300ms, 1100ms, 2500ms}) {
    const Instant start = rig.now += 5s;
    int answers = 0;
    for (int pulse = 0; pulse < 10; ++pulse, rig.now += pause)
      answers += passed_in(500ms, [&] { return forged_syn(kClient); });
    EXPECT_LE(answers, 2000 * (to_seconds(rig.now - pause - start) + 1.3));
  }
}

TEST_F(Limits, ForgedSegmentsDoNotUseUpAClientsShare) {
  rig.tables().add_flow(kFlow);
  passed_in(2s,
            [&] { return segment({kClient, kService, static_cast<uint16_t>(random.below(30000)), 443}); });
  for (int i = 0; i < 150; ++i) ASSERT_EQ(rig.verdict(segment(kFlow)), Verdict::established);
}

TEST_F(Limits, ForgedSegmentsOutsideAFlowsWindowUseUpNothingOfIts) {
  for (const Flow& flow : {kFlow, kFlow6}) {
    rig.tables().add_flow(flow);
    TcpPacket forged = segment(flow);
    int passed = 0;
    for (int round = 0; round < 300; ++round) {
      rig.tables().set_window(flow, kIsn, 12345, rig.now);
      passed += passed_in(10ms, [&] {
        forged.sequence = kIsn + (round % 2 == 0 ? 1U << 27 : 0);
        forged.acknowledgement = 12345 - (round % 2 == 0 ? 0 : 1U << 27);
        return forged;
      });
      ASSERT_EQ(rig.verdict(segment(flow)), Verdict::established);
    }
    EXPECT_THAT(passed, AllOf(Ge(25), Le(35)));
    rig.now += 3s;
    EXPECT_GE(passed_in(10ms, [&] { return forged; }), 100) << "a window lapses";
  }
}

TEST_F(Limits, OneFlowIsHeldToItsRate) {
  rig.tables().add_flow(kFlow);
  EXPECT_NEAR(passed_in(3s, [] { return segment(kFlow); }), 200 * 4, 2);
}

TEST_F(Limits, ManyFlowsOfOneSourceShareItsRate) {
  for (uint16_t port = 0; port < 100; ++port) rig.tables().add_flow({kClient, kService, port, 443});
  uint16_t next = 0;
  EXPECT_NEAR(
      passed_in(3s, [&] { return segment({kClient, kService, static_cast<uint16_t>(++next % 100), 443}); }),
      500 * 4, 2);
}

TEST_F(Limits, HandshakesOfOneSourceAreHeldToTheirRate) {
  config.filter.packets_per_source_per_s = 100'000;
  rig.configure(config);
  uint16_t port = 0;
  EXPECT_NEAR(passed_in(3s, [&] { return final_ack({kClient, kService, ++port, 443}); }), 50 * 4, 2);
}

TEST_F(Limits, AnAllowedSourceIsExemptButCannotBeReflectedAt) {
  rig.apply({rule_on("198.51.100.7", rules::Action::allow)});
  rig.tables().add_flow(kFlow);
  EXPECT_EQ(passed_in(1s, [] { return segment(kFlow); }), 10'000);
  EXPECT_LE(passed_in(1s, [&] { return forged_syn(kClient); }), 205);
}

TEST_F(Limits, ALimitRuleCoversAllItsSourcesTogether) {
  rig.apply({rule_on("100.64.0.0/10", rules::Action::limit, {}, 1000)});
  EXPECT_NEAR(passed_in(2s, [&] { return forged_syn(0x64400000 + random.below(1 << 22)); }), 2100, 2);
}

TEST_F(Limits, ANewOrRaisedLimitRuleInheritsNoDebt) {
  const auto use_up = [&](std::string_view source, uint32_t address) {
    rig.apply({rule_on(source, rules::Action::limit, {}, 1)});
    EXPECT_EQ(rig.verdict(forged_syn(address)), Verdict::syn_answered);
    EXPECT_EQ(rig.verdict(forged_syn(address)), Verdict::rule_limit);
  };
  use_up("11.0.1.1", 0x0b000101);
  rig.apply({rule_on("11.0.1.1", rules::Action::limit, {}, 1000)});
  EXPECT_EQ(rig.verdict(forged_syn(0x0b000101)), Verdict::syn_answered);

  use_up("11.0.2.2", 0x0b000202);
  rig.apply({rule_on("11.0.9.9", rules::Action::drop)});
  EXPECT_EQ(rig.verdict(forged_syn(0x0b000202)), Verdict::rule_limit) << "other changes forgive nothing";
  rules::Change removal = rule_on("11.0.2.2", rules::Action::limit, {}, 1);
  removal.remove = true;
  rig.apply({removal, rule_on("11.0.3.3", rules::Action::limit, {}, 10)});
  EXPECT_EQ(rig.verdict(forged_syn(0x0b000303)), Verdict::syn_answered);
}

TEST_F(Limits, EachOfFourMachinesPassesAQuarterOfItsSitesLimits) {
  rig.tables().share_limits(4);
  rig.apply({rule_on("100.64.0.0/10", rules::Action::limit, {}, 1000)});
  EXPECT_NEAR(passed_in(2s, [&] { return forged_syn(0x64400000 + random.below(1 << 22)); }), 2100 / 4.0, 2);
  EXPECT_NEAR(passed_in(5s, [&] { return forged_syn(kClient); }), 600 / 4.0, 3);
  rig.tables().share_limits(1);
  EXPECT_NEAR(passed_in(5s, [&] { return forged_syn(kClient); }), 500, 5);
}

TEST_F(Limits, AFloodAtTheSshPortLeavesBgpAlone) {
  const Bytes ssh = framed(syn({kClient, kHost, 1, 22}));
  for (int i = 0; i < 30'000; ++i) rig.verdict(ssh);
  EXPECT_EQ(rig.verdict(ssh), Verdict::host_limit);
  EXPECT_EQ(rig.verdict(segment({kNeighbour, kHost, 179, 50000})), Verdict::host);
}

// Twenty bots with real connections offer five times what the daemon carries, each within the usual limits.
TEST_F(Limits, WhenTheDaemonFallsBehindOnlyHeavySendersLose) {
  constexpr size_t kQueuePackets = 4000;
  rig.configure(mesh());
  const auto bot = [](uint32_t number) { return Flow{0x64400001 + number % 20, kService, 1, 443}; };
  for (uint32_t number = 0; number < 20; ++number) rig.tables().add_flow(bot(number));
  rig.tables().add_flow(kFlow);

  Strain strain;
  std::deque<Instant> queue;
  const auto offer = [&](const Flow& flow) {
    const bool fits = is_forwarded(rig.verdict(segment(flow))) && queue.size() < kQueuePackets;
    if (fits) queue.push_back(rig.now);
    return fits;
  };
  int client_losses = 0;
  for (uint32_t step = 0; step < 1'000'000; ++step, rig.now += 10us) {
    offer(bot(step));
    if (step % 1009 == 0 && !offer(kFlow) && step > 200'000) ++client_losses;
    if (step % 5 == 0 && !queue.empty()) {
      strain.note(rig.now - queue.front());
      queue.pop_front();
    }
    if (step % 10'000 == 0) rig.tables().halve_source_limit(strain.tick(rig.now));
  }
  EXPECT_EQ(client_losses, 0);

  for (int tick = 0; tick < 210; ++tick) strain.tick(rig.now += 100ms);
  EXPECT_EQ(strain.tick(rig.now), 0U);
}

TEST(CountOnly, CountsWhatItWouldHaveDropped) {
  Rig rig(Engine::xdp);
  config::MeshConfig config = mesh();
  config.filter.count_only = true;
  rig.configure(config);
  rig.apply({rule_on("198.51.100.0/24", rules::Action::drop)});
  EXPECT_EQ(rig.verdict(syn()), Verdict::syn_answered);
  EXPECT_EQ(rig.verdict(segment(kFlow)), Verdict::unknown_flow);
  EXPECT_EQ(rig.xdp().counters(0).waived[static_cast<size_t>(Verdict::rule_drop)], 1U);
}

}  // namespace
}  // namespace seawall::filter

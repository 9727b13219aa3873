// The rule tables against rules::ReferenceMatcher, and the atomic switch between versions.
#include <atomic>
#include <thread>

#include "base/error.hpp"
#include "base/random.hpp"
#include "rules/reference_matcher.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using rules::Action;
using rules::Change;

constexpr rules::Capacity kSmall = {.rules = 120, .detailed_rules = 50};

/// Draws rules and packets from so few values that they overlap all the time.
class Draws {
 public:
  Draws(uint64_t seed, double ipv6_share) : random_(seed), ipv6_share_(ipv6_share) {}

  Change change(const rules::ReferenceMatcher& present) {
    Change change;
    if (!present.rules().empty() && random_.chance(0.4)) {
      change.rule.match = std::next(present.rules().begin(), random_.below(present.rules().size()))->first;
      change.remove = random_.chance(0.8);
    } else {
      const IpAddress source = ip_address_of(address());
      change.rule.match = {Prefix(source, random_.below(source.bit_count() + 1)), conditions()};
      change.remove = random_.chance(0.05);
    }
    change.rule.action = pick({Action::allow, Action::drop, Action::limit, Action::count, Action::count});
    if (change.rule.action == Action::limit) change.rule.rate_pps = 1'000'000 + random_.below(3);
    return change;
  }

  std::pair<rules::PacketFacts, Bytes> packet() {
    const Bytes payload(pick({0, 100}));
    const Address source = address();
    packet::TcpPacket tcp = segment({source, source.is_v4() ? kService : kService6,
                                     pick<uint16_t>({53, 1000}), pick<uint16_t>({443, 443, 80})},
                                    pick({packet::kSyn, packet::kSyn, packet::kAck}));
    tcp.ip.ttl = pick({10, 64});
    tcp.ip.fragment = pick<uint16_t>({0, 0, 0, 0, packet::kMoreFragments, 50});
    tcp.payload = payload;
    const bool is_tcp = random_.chance(0.8);
    const Bytes ip =
        is_tcp ? build_tcp(tcp) : build_udp(tcp.ip, tcp.source_port, tcp.destination_port, payload);
    return {{ip_address_of(tcp.ip.source), is_tcp ? packet::kTcp : packet::kUdp, tcp.source_port,
             tcp.destination_port, tcp.flags, static_cast<uint16_t>(ip.size()), tcp.ip.ttl,
             tcp.ip.fragment != 0, tcp.ip.fragment != 50},
            framed(ip)};
  }

  Random& random() { return random_; }

 private:
  template <class Value>
  Value pick(std::initializer_list<Value> values) {
    return values.begin()[random_.below(values.size())];
  }

  Address address() {
    if (ipv6_share_ > 0 && random_.chance(ipv6_share_)) {
      Address address =
          pick({kClient6, Address(0x2a00000000000000, 0), Address(0xfdffffffffffffff, ~uint64_t{0})});
      while (random_.chance(0.6))
        (random_.chance(0.5) ? address.high : address.low) ^= uint64_t{1} << random_.below(56);
      return address;
    }
    uint32_t address = pick({0x0a000000U, 0xc6336407U, 0xf7fffffeU});
    while (random_.chance(0.6)) address ^= 1U << random_.below(24);
    return address;
  }

  rules::Conditions conditions() {
    rules::Conditions wanted;
    while (random_.chance(0.35)) {
      switch (random_.below(7)) {
        case 0:
          wanted.source_port = {0, 53};
          break;
        case 1:
          wanted.destination_port = {443, 443};
          break;
        case 2:
          wanted.length = {41, 140};
          break;
        case 3:
          wanted.protocol = pick<rules::Range<uint8_t>>({{6, 6}, {17, 17}});
          break;
        case 4:
          wanted.ttl = {0, 10};
          break;
        case 5:
          wanted.fragments = pick({rules::Fragments::only, rules::Fragments::never});
          break;
        default:
          wanted.tcp_flags_mask = packet::kSyn;
          wanted.tcp_flags = pick<uint8_t>({0, packet::kSyn});
      }
    }
    return wanted;
  }

  Random random_;
  double ipv6_share_;
};

/// Small tables fill up, and larger ones grow and shrink.
rules::Capacity capacity_for(uint64_t seed) {
  return seed % 2 == 0 ? kSmall : rules::Capacity{.rules = 2500, .detailed_rules = 2500};
}

bool fits(const rules::ReferenceMatcher& matcher, rules::Capacity capacity) {
  std::map<Prefix, size_t> details;
  size_t all_details = 0;
  for (const auto& [match, rule] : matcher.rules()) {
    if (rule.is_plain()) continue;
    ++all_details;
    if (++details[match.source] > rules::kMaxRulesOnOnePrefix) return false;
  }
  return matcher.rules().size() <= capacity.rules && all_details <= capacity.detailed_rules;
}

std::map<rules::Match, rules::Rule> rules_of(const RuleWriter& writer) {
  std::map<rules::Match, rules::Rule> all;
  writer.for_each([&](const rules::Rule& rule) { EXPECT_TRUE(all.emplace(rule.match, rule).second); });
  return all;
}

std::map<rules::Rule, uint64_t> counts_of(const RuleWriter& writer) {
  std::map<rules::Rule, uint64_t> counts;
  for (const RuleCount& count : writer.counts()) counts[count.rule] = count.packets;
  return counts;
}

void expect_agreement(Rig& rig, const rules::ReferenceMatcher& reference, Draws& draws) {
  const RuleWriter& writer = rig.tables().rules();
  ASSERT_EQ(rules_of(writer), reference.rules());
  auto counts = counts_of(writer);
  for (int i = 0; i < 25; ++i) {
    auto [facts, frame] = draws.packet();
    const rules::Outcome expected = reference.judge(facts);
    for (const rules::Rule& rule : expected.counted_by) ++counts[rule];
    const Verdict verdict = rig.verdict(frame);
    const bool is_dropped_by_rule = expected.decided_by && expected.decided_by->action == Action::drop;
    if (facts.protocol == packet::kTcp && facts.tcp_flags == packet::kSyn && facts.destination_port == 443 &&
        !facts.is_fragment) {
      ASSERT_EQ(verdict, is_dropped_by_rule ? Verdict::rule_drop : Verdict::syn_answered);
    }
  }
  ASSERT_EQ(counts_of(writer), counts);

  // A verdict does not tell an allow from no rule, or one limit from another.
  auto [facts, frame] = draws.packet();
  Inspection<uint32_t> seen;
  inspect(rig.tables().memory(), frame_of(frame), seen);
  Inspection<Address> ipv6;
  inspect(rig.tables().memory(), frame_of(frame), seen.ip_offset, ipv6);
  const auto decider_of = [&](const auto& one) {
    return find_decider(rig.tables().memory(), one.source, [&] { return facts_of(frame_of(frame), one); });
  };
  const Decider decider = seen.is_other_family ? decider_of(ipv6) : decider_of(seen);
  const auto expected = reference.judge(facts).decided_by;
  ASSERT_EQ(ruling_of(decider), expected ? ruling_for(expected->action) : Ruling::none);
  ASSERT_EQ(decider >> 32, expected ? expected->rate_pps : 0);
}

void expect_agreement_through_changes(Rig& small, uint64_t seed, int& refusals) {
  RuleWriter& writer = small.tables().rules();
  Draws draws(seed, seed <= 6 ? 0 : seed <= 8 ? 0.5 : 1);
  rules::ReferenceMatcher in_force;
  for (uint64_t version = 1; version <= 200; ++version) {
    rules::ReferenceMatcher next = in_force;
    for (uint64_t left = draws.random().below(40); left > 0; --left) {
      if (draws.random().chance(0.001)) {
        writer.reset();
        next = {};
      }
      const Change change = draws.change(next);
      writer.stage(std::array{change});
      next.apply(change);
    }
    ASSERT_NO_FATAL_FAILURE(expect_agreement(small, in_force, draws)) << "staged changes must not show";
    if (fits(next, capacity_for(seed))) {
      writer.commit({version});
      in_force = next;
    } else {
      ASSERT_THROW(writer.commit({version}), Error);
      ++refusals;
    }
    ASSERT_NO_FATAL_FAILURE(expect_agreement(small, in_force, draws));
  }
}

class RuleTables : public BothEngines {};
ON_BOTH_ENGINES(RuleTables);

TEST_P(RuleTables, AgreeWithTheReferenceThroughAnyChanges) {
  int refusals = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Rig small(GetParam(), capacity_for(seed));
    ASSERT_NO_FATAL_FAILURE(expect_agreement_through_changes(small, seed, refusals));
  }
  EXPECT_GT(refusals, 0);
}

TEST_P(RuleTables, AgreeUnderASecretThatGivesCountRulesNeighbouringCells) {
  constexpr uint64_t kSeed = 1;
  Rig small(GetParam(), capacity_for(kSeed));
  small.tables().state().geometry.secret = 13343632831582998215U;
  int refusals = 0;
  expect_agreement_through_changes(small, kSeed, refusals);
}

TEST_P(RuleTables, CountEachRuleApartWithHalfOfTheCellsTaken) {
  constexpr uint32_t kRules = 1U << (kCountCellBits - 1);
  Rig site(GetParam(), {.rules = kRules});
  site.tables().state().geometry.secret = 0x2545f4914f6cdd1d;
  std::vector<Change> changes;
  std::vector<packet::Flow> flows(kRules, kFlow6);
  for (packet::Flow& flow : flows) {
    flow.client.low += changes.size();
    changes.push_back({{{Prefix(ip_address_of(flow.client), 128)}, Action::count}});
  }
  site.apply(changes);
  for (const packet::Flow& flow : flows) site.verdict(syn(flow));
  EXPECT_EQ(std::ranges::count(site.tables().rules().counts(), 1U, &RuleCount::packets), kRules);
  EXPECT_EQ(site.tables().state().scratch.uncounted_packets, 0U);
}

TEST_P(RuleTables, ApplyToEstablishedFlowsAndHandshakes) {
  rig.tables().add_flow(kFlow);
  rig.apply({rule_on("198.51.100.0/24", Action::drop), rule_on("2001:db8::/32", Action::drop)});
  EXPECT_EQ(rig.verdict(segment(kFlow)), Verdict::rule_drop);
  EXPECT_EQ(rig.verdict(final_ack()), Verdict::rule_drop);
  rig.apply({rule_on("198.51.100.7", Action::allow)});
  EXPECT_EQ(rig.verdict(segment(kFlow)), Verdict::established);
}

// Each version drops the client by a rule of another length, so a packet that saw two would get through.
void expect_whole_versions(Rig& rig, const packet::Flow& flow) {
  const auto rule_of = [client = ip_address_of(flow.client)](uint64_t version, bool remove) {
    const Prefix source(client, static_cast<int>(version * 7 % (client.bit_count() + 1)));
    return Change{{{source, {.ttl = {0, static_cast<uint8_t>(255 - version % 2)}}}, Action::drop}, remove};
  };
  rig.apply({rule_of(0, false)});
  std::atomic<uint64_t> versions = 0;
  const std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++versions) {
      if (versions % 64 == 0) rig.tables().rules().reset();
      rig.apply({rule_of(versions, true), rule_of(versions + 1, false)});
    }
  });
  const Bytes frame = framed(syn(flow));
  for (int packets = 0; packets < 50'000 || versions < 20'000; ++packets) {
    ASSERT_THAT(rig.verdict(frame), testing::AnyOf(Verdict::rule_drop, Verdict::rules_busy));
  }
}

TEST_P(RuleTables, NoPacketSeesHalfAVersion) {
  expect_whole_versions(rig, kFlow);
}

TEST_P(RuleTables, NoIpv6PacketSeesHalfAVersion) {
  expect_whole_versions(rig, kFlow6);
}

TEST(RuleCapacity, AFullTableCanBeReplacedInOneVersionWithAddsFirst) {
  Rig rig(Engine::native, kSmall);
  const auto changes = [](uint32_t first, bool remove) {
    std::vector<Change> all;
    all.reserve(kSmall.rules);
    for (uint32_t i = 0; i < kSmall.rules; ++i)
      all.push_back({{{Prefix(IpAddress::from_v4(first + i), 32)}}, remove});
    return all;
  };
  rig.apply(changes(kClient + 1000, false));
  rig.tables().rules().stage(changes(kClient, false));
  rig.apply(changes(kClient + 1000, true));
  EXPECT_EQ(rig.verdict(syn()), Verdict::rule_drop);
  EXPECT_THROW(rig.apply({rule_on("10.0.0.0/8", Action::drop)}), Error);
  EXPECT_EQ(rig.tables().rules().version().value, 2U);
}

TEST(RuleCapacity, IsReachedWithScatteredAndWithConsecutiveAddresses) {
  const rules::Capacity capacity;
  Rig rig(Engine::native, capacity);
  for (const uint32_t stride : {1U, 256U, 2654435761U}) {
    std::vector<Change> changes;
    changes.reserve(capacity.rules);
    for (uint32_t i = 0; i < capacity.rules; ++i)
      changes.push_back({{{Prefix(IpAddress::from_v4(i * stride), 32)}}});
    rig.tables().rules().reset();
    rig.apply(changes);
    for (uint32_t i = 0; i < 2 * capacity.rules; i += 7) {
      const Decider decider = find_decider(rig.tables().memory(), i * stride, [] { return Facts{}; });
      ASSERT_EQ(ruling_of(decider), i < capacity.rules ? Ruling::drop : Ruling::none) << i;
    }
  }
}

}  // namespace
}  // namespace seawall::filter

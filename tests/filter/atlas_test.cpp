// The atlas, which only larger sets of rules use.
#include <atomic>
#include <thread>

#include "base/random.hpp"
#include "rules/reference_matcher.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using rules::Action;
using rules::Change;

constexpr rules::Capacity kCapacity = {.rules = 400, .detailed_rules = 400};
constexpr uint32_t kBase = 0x0a000000;
constexpr uint32_t kSpan = 1U << 18;

bool uses_atlas(Rig& rig) {
  return rules_in_force(rig.tables().state()).has(RulesWord::kAtlasIsCurrent);
}

/// Enough rules, far from kBase and kClient, to bring the atlas into use.
std::vector<Change> ballast() {
  std::vector<Change> changes(kCapacity.rules / 3);
  uint32_t address = 0x20000000;
  for (Change& change : changes) change.rule.match.source = {IpAddress::from_v4(++address), 32};
  return changes;
}

Change draw_change(Random& random, const rules::ReferenceMatcher& present) {
  if (random.below(250) < present.rules().size()) {
    return {std::next(present.rules().begin(), random.below(present.rules().size()))->second, true};
  }
  const uint64_t length = random.chance(0.01) ? random.below(14) : 14 + random.below(19);
  Change change = {{{Prefix(IpAddress::from_v4(kBase + random.below(kSpan)), static_cast<int>(length))}}};
  change.rule.action = std::array{Action::allow, Action::drop, Action::drop, Action::count}[random.below(4)];
  if (random.chance(0.1)) change.rule.match.conditions.ttl = {0, 0};
  return change;
}

TEST(AtlasOfRules, AgreesWithTheReferenceAndSettlesMostSources) {
  Rig rig(Engine::native, kCapacity);
  rig.apply(ballast());
  const Memory& memory = rig.tables().memory();
  rules::ReferenceMatcher reference;
  Random random(1);
  std::map<Shade, int> shades;
  for (int version = 0; version < 300; ++version) {
    std::vector<Change> changes;
    for (uint64_t left = random.below(12); left > 0; --left) {
      reference.apply(changes.emplace_back(draw_change(random, reference)));
    }
    rig.apply(changes);
    ASSERT_TRUE(uses_atlas(rig));
    std::vector<uint32_t> sources;
    for (const auto& [match, rule] : reference.rules()) sources.push_back(match.source.address().v4());
    for (uint32_t cell = kBase; cell < kBase + kSpan; cell += 256)
      sources.push_back(cell + random.below(256));
    for (const uint32_t source : sources) {
      const auto expected = reference.judge({.source = IpAddress::from_v4(source), .ttl = 64}).decided_by;
      const Decider decider = find_decider(memory, source, [] { return Facts{.ttl = 64}; });
      ASSERT_EQ(ruling_of(decider), expected ? ruling_for(expected->action) : Ruling::none) << version;
      ++shades[shade_at(memory, rules_in_force(memory.state()), source)];
    }
  }
  EXPECT_EQ(shades.size(), 4U);
  EXPECT_LT(shades[Shade::mixed], shades[Shade::clear] + shades[Shade::allow] + shades[Shade::drop]);
}

TEST(AtlasOfRules, ACellClearsWhenItsLastAddressIsRemoved) {
  Rig rig(Engine::native, kCapacity);
  rig.apply(ballast());
  std::vector<Change> changes = {rule_on("10.0.0.1", Action::drop), rule_on("10.0.0.2", Action::drop)};
  rig.apply(changes);
  for (Change& change : changes) change.remove = true;
  const Memory& memory = rig.tables().memory();
  rig.apply({changes[0]});
  EXPECT_EQ(shade_at(memory, rules_in_force(memory.state()), kBase), Shade::mixed);
  rig.apply({changes[1]});
  EXPECT_EQ(shade_at(memory, rules_in_force(memory.state()), kBase), Shade::clear);
}

class Atlases : public BothEngines {};
ON_BOTH_ENGINES(Atlases);

// Each version drops the client by a rule of another length, and some draw the atlas afresh.
TEST_P(Atlases, NoPacketSeesOneHalfDrawn) {
  Rig small(GetParam(), kCapacity);
  const auto rule_of = [](uint64_t version, bool remove) {
    const int length = version % 50 == 0 ? 4 : 18 + static_cast<int>(version % 15);
    return Change{{{Prefix(IpAddress::from_v4(kClient), length)}, Action::drop}, remove};
  };
  small.apply(ballast());
  small.apply({rule_of(0, false)});
  ASSERT_TRUE(uses_atlas(small));
  std::atomic<uint64_t> versions = 0;
  const std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++versions)
      small.apply({rule_of(versions, true), rule_of(versions + 1, false)});
  });
  const Bytes frame = framed(syn());
  for (int packets = 0; packets < 20'000 || versions < 2000; ++packets) {
    ASSERT_THAT(small.verdict(frame), testing::AnyOf(Verdict::rule_drop, Verdict::rules_busy));
  }
}

}  // namespace
}  // namespace seawall::filter

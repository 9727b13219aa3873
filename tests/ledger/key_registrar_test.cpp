#include "ledger/keys/key_registrar.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace seawall::ledger {
namespace {

constexpr Duration kRetention = 300s;

KeyUse use_of(const std::vector<std::string>& scopes, std::uint64_t secret = 1) {
  KeyUse use;
  use.set_secret(secret);
  use.set_service(scopes[0]);
  use.add_endpoints("203.0.113.1:443");
  use.mutable_scopes()->Assign(scopes.begin(), scopes.end());
  return use;
}

class KeyRegistrar : public testing::Test {
 protected:
  void run(Duration span, const std::vector<KeyUse>& reported, bool ledger_runs = true) {
    for (const Instant end = now + span; now < end; now += 50ms)
      record = registrar.review(record, reported, kRetention, ledger_runs, now);
  }
  [[nodiscard]] bool admits(const KeyUse& use) const {
    return find_conflict(pointers_to(parse_uses(record)), ParsedUse(use)) == nullptr;
  }

  Registrar registrar;
  KeyRecord record;
  Instant now = Instant() + 1h;
  const KeyUse old_way = use_of({"a"});
  const KeyUse both_ways = use_of({"b", "a"});
  const KeyUse new_way = use_of({"b"});
};

TEST_F(KeyRegistrar, AScopeMayGoARetentionAfterItsLastUseAlone) {
  run(1s, {old_way});
  EXPECT_TRUE(admits(both_ways));
  run(2 * kRetention, {old_way, both_ways, new_way});
  run(kRetention - 1s, {both_ways, new_way});
  EXPECT_FALSE(admits(new_way));
  run(2s, {both_ways, new_way});
  EXPECT_TRUE(admits(new_way));
  EXPECT_FALSE(admits(old_way));
}

TEST_F(KeyRegistrar, AFormerScopeFromBeforeTheRecordStaysForARetention) {
  run(kRetention - 1s, {both_ways});
  EXPECT_FALSE(admits(new_way));
  EXPECT_TRUE(admits(both_ways));
  EXPECT_TRUE(admits(old_way));
  run(2s, {both_ways});
  EXPECT_TRUE(admits(new_way));
}

TEST_F(KeyRegistrar, AServiceThatHasMovedKeepsItsFormerNameNoLongerForAnotherThatTakesIt) {
  KeyUse moved = both_ways;
  moved.set_endpoints(0, "203.0.113.2:443");
  KeyUse finished = new_way;
  finished.set_endpoints(0, moved.endpoints(0));
  run(1s, {old_way});
  run(kRetention - 1s, {moved, old_way});
  EXPECT_FALSE(admits(finished));
  run(2s, {moved, old_way});
  EXPECT_TRUE(admits(finished));
}

TEST_F(KeyRegistrar, AnOutageDoesNotCountAndANewLeaderLosesLittle) {
  run(1s, {old_way});
  run(2 * kRetention, {both_ways}, false);
  run(2 * kRetention, {});
  run(kRetention - 1s, {both_ways});
  EXPECT_FALSE(admits(new_way));
  registrar = {};
  run(12s, {both_ways});
  EXPECT_TRUE(admits(new_way));
}

TEST_F(KeyRegistrar, ManyEndedUsesAgeInFewRostersAndEachStaysItsRetention) {
  constexpr int kEdits = 40;
  KeyUse use = old_way;
  for (int edit = 0; edit < kEdits; ++edit) {
    use.add_hosts(std::to_string(edit));
    run(1100ms, {use});
  }
  run(kRetention / 10, {use});
  int rosters = 0;
  for (const Instant end = now + kRetention / 2; now < end;) {
    const std::string before = record.SerializeAsString();
    run(50ms, {use});
    rosters += record.SerializeAsString() != before ? 1 : 0;
  }
  EXPECT_LE(rosters, 20);
  run(kRetention * 4 / 10 - kEdits * 1100ms, {use});
  EXPECT_EQ(record.entries_size(), kEdits);
  run(kEdits * 1100ms - 2s, {use});
  EXPECT_EQ(record.entries_size(), 2);
  run(2s, {use});
  EXPECT_EQ(record.entries_size(), 1);
}

TEST_F(KeyRegistrar, TheSecretThatMostGatewaysHaveGetsIn) {
  const KeyUse other = use_of({"a"}, 2);
  run(1s, {old_way, other, other});
  EXPECT_TRUE(admits(other));
  EXPECT_FALSE(admits(old_way));
}

TEST_F(KeyRegistrar, VouchingForTheSecretGivesUpNoFormerScope) {
  record = Registrar::force(record, {both_ways}).record;
  EXPECT_TRUE(admits(both_ways));
  EXPECT_FALSE(admits(new_way));
}

TEST_F(KeyRegistrar, ForceGivesUpOnlyWhatNoGatewayUses) {
  run(1s, {old_way});
  EXPECT_THROW(Registrar::force(record, {old_way, new_way}), InputError);
  record = Registrar::force(record, {both_ways}).record;
  EXPECT_TRUE(admits(new_way));
}

}  // namespace
}  // namespace seawall::ledger

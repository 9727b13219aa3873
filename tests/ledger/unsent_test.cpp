#include "ledger/claim/unsent.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

class UnsentAttempts : public testing::Test {
 protected:
  UnsentAttempts() { first_run->add(attempt(1)); }

  static Attempt attempt(std::uint64_t number) {
    return {.key = {static_cast<std::uint8_t>(number)}, .number = number};
  }

  TempDirectory memory{"/dev/shm"};
  Path file = memory.path() / "unsent";
  std::optional<Unsent> first_run{std::in_place, file, 7};
};

TEST_F(UnsentAttempts, PassToTheNextRun) {
  first_run->add(attempt(2));
  first_run->remove(attempt(1));
  first_run.reset();
  const std::vector<Attempt> orphans = Unsent(file, 8).take_orphans();
  ASSERT_EQ(orphans.size(), 1);
  EXPECT_EQ(orphans[0].key, attempt(2).key);
  EXPECT_EQ(orphans[0].number, 2);
  EXPECT_EQ(orphans[0].owner_run, 7);
}

TEST_F(UnsentAttempts, OutliveARunThatCouldNotReleaseThem) {
  first_run.reset();
  EXPECT_EQ(Unsent(file, 8).take_orphans().size(), 1);
  const std::vector<Attempt> orphans = Unsent(file, 9).take_orphans();
  ASSERT_EQ(orphans.size(), 1);
  EXPECT_EQ(orphans[0].owner_run, 7);
}

TEST_F(UnsentAttempts, AreNotTakenFromARunThatMayYetSendThem) {
  EXPECT_TRUE(Unsent(file, 8).take_orphans().empty());
}

TEST_F(UnsentAttempts, OfEveryDeadShardPassToTheNextThatStartsAndOnlyToThat) {
  std::optional<Unsent> dead(std::in_place, file, 8, 80);
  std::optional<Unsent> also_dead(std::in_place, file, 9, 80);
  dead->add(attempt(2));
  also_dead->add(attempt(4095));
  dead.reset();
  also_dead.reset();

  Unsent next(file, 10, 40);
  std::map<std::uint64_t, std::uint64_t> numbers;
  for (const Attempt& orphan : next.take_orphans()) numbers[orphan.owner_run] = orphan.number;
  EXPECT_EQ(numbers, (decltype(numbers){{8, 2}, {9, 4095}}));
  EXPECT_TRUE(Unsent(file, 11, 40).take_orphans().empty());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(memory.path())), 3);
}

TEST_F(UnsentAttempts, AreNotBelievedOfARestoredCopy) {
  const Path written = *std::filesystem::directory_iterator(memory.path());
  std::filesystem::copy_file(written, memory.path() / "backup");
  first_run->remove(attempt(1));
  first_run.reset();
  std::filesystem::rename(memory.path() / "backup", written);
  EXPECT_TRUE(Unsent(file, 8).take_orphans().empty());
}

}  // namespace
}  // namespace seawall::ledger

#include "ledger/unsent.hpp"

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

TEST_F(UnsentAttempts, AreNotBelievedOfARestoredCopy) {
  std::filesystem::copy_file(file, memory.path() / "backup");
  first_run->remove(attempt(1));
  first_run.reset();
  std::filesystem::rename(memory.path() / "backup", file);
  EXPECT_TRUE(Unsent(file, 8).take_orphans().empty());
}

}  // namespace
}  // namespace seawall::ledger

#include "ledger/unsent.hpp"

#include <gtest/gtest.h>

namespace seawall::ledger {
namespace {

class UnsentAttempts : public testing::Test {
 protected:
  UnsentAttempts() { first_run->add(ticket(1)); }

  static Ticket ticket(std::uint64_t number) {
    Ticket ticket{.key = {static_cast<std::uint8_t>(number)}};
    ticket.attempt.set_number(number);
    return ticket;
  }

  TempDirectory memory{"/dev/shm"};
  Path file = memory.path() / "unsent";
  std::optional<Unsent> first_run{std::in_place, file, 7};
};

TEST_F(UnsentAttempts, PassToTheNextRun) {
  first_run->add(ticket(2));
  first_run->remove(ticket(1));
  first_run.reset();
  const std::vector<Ticket> orphans = Unsent(file, 8).take_orphans();
  ASSERT_EQ(orphans.size(), 1);
  EXPECT_EQ(orphans[0].key, ticket(2).key);
  EXPECT_EQ(orphans[0].attempt.number(), 2);
  EXPECT_EQ(orphans[0].attempt.owner_run(), 7);
}

TEST_F(UnsentAttempts, AreNotTakenFromARunThatMayYetSendThem) {
  EXPECT_TRUE(Unsent(file, 8).take_orphans().empty());
}

TEST_F(UnsentAttempts, AreNotBelievedOfARestoredCopy) {
  std::filesystem::copy_file(file, memory.path() / "backup");
  first_run->remove(ticket(1));
  first_run.reset();
  std::filesystem::rename(memory.path() / "backup", file);
  EXPECT_TRUE(Unsent(file, 8).take_orphans().empty());
}

}  // namespace
}  // namespace seawall::ledger

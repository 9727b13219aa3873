#include "ledger/voter/keeper.hpp"

#include <gtest/gtest.h>

#include "ledger/voter/book.hpp"
#include "tests/ledger/fake_store.hpp"

namespace seawall::ledger {
namespace {

TEST(Keeper, KnowsAnOldCopyOrAdmitsThatItHasForgottenTheDisk) {
  FakeStore store;
  const Book snapshot(store, 1, 1h, Instant(1h));
  Reach kept = snapshot.reach();
  kept.set_end(kept.end() + 1);
  for (std::uint64_t disk = 2; disk < 20; ++disk) {
    for (int report = 0; report < 3; ++report) {
      FakeStore empty;
      Reach reach = Book(empty, disk, 1h, Instant(1h)).reach();
      keep_other_logs(reach, kept);
      kept = reach;
    }
    const Reach own = snapshot.own_part_of(kept);
    EXPECT_EQ(snapshot.falls_short_of(own), disk < 10) << disk;
    EXPECT_EQ(own.runs().empty(), disk >= 10) << disk;
  }
}

}  // namespace
}  // namespace seawall::ledger

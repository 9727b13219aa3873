// The index lags the log, and a Book must hide that.
#include "ledger/book.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "tests/ledger/fake_disk.hpp"

namespace seawall::ledger {
namespace {

class LaggingIndex : public testing::Test {
 protected:
  LaggingIndex() { restart(); }

  void restart() { book.emplace(disk, 1, 1h, now); }

  static Key key(std::uint64_t number) {
    Random random(number);
    return std::bit_cast<Key>(std::array{random(), random()});
  }

  static Update update(std::uint64_t key_number, std::uint64_t attempt, State state) {
    Update update;
    update.set_key(std::string(as_text(key(key_number))));
    update.mutable_attempt()->set_number(attempt);
    update.mutable_attempt()->set_state(state);
    if (state == ANSWERED) update.set_answer(std::string(key_number * 100, 'a'));
    return update;
  }

  /// Every 10 ms a key is claimed, and it is answered 100 ms later.
  void run_keys(std::uint64_t count) {
    for (std::uint64_t number = 0; number < count + 10; ++number) {
      if (number < count) book->apply(key(number), update(number, 1, CLAIMED));
      if (number >= 10) book->apply(key(number - 10), update(number - 10, 1, DONE));
      book->commit(now += 10ms);
    }
  }

  FakeDisk disk;
  Instant now{1h};
  std::optional<Book> book;
};

TEST_F(LaggingIndex, ACrashChangesNoRecordAndLosesNoAnswer) {
  constexpr std::uint64_t kKeys = 400;
  Random random(1);
  for (int crash = 0; crash < 30; ++crash) {
    for (std::uint64_t commits = random() % 100; commits > 0; --commits) {
      for (int i = 0; i < 5; ++i) {
        const std::uint64_t number = random() % kKeys;
        const std::uint64_t attempt = random() % 8;
        book->apply(key(number), update(number, attempt, static_cast<State>(random() % State_ARRAYSIZE)));
      }
      book->commit(now += random() % 160 * 1ms);
    }
    std::vector<std::string> before(kKeys);
    for (std::uint64_t number = 0; number < kKeys; ++number)
      before[number] = book->record(key(number)).SerializeAsString();

    restart();
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      const Record record = book->record(key(number));
      ASSERT_EQ(record.SerializeAsString(), before[number]) << "crash " << crash << ", key " << number;
      for (const Attempt& attempt : record.attempts()) {
        if (attempt.state() != ANSWERED) continue;
        ASSERT_EQ(book->answer(key(number), attempt).size(), number * 100);
      }
    }
  }
}

TEST_F(LaggingIndex, MostKeysAreWrittenOnceAndLittleIsLeftToReplay) {
  run_keys(1000);
  EXPECT_LE(book->head().unindexed_entries(), 401);
  book->commit_whole_index(now);
  disk.finish_sync();
  size_t writes = 0;
  for (const auto& commit : disk.image()) writes += commit->records.size();
  EXPECT_LT(writes, 1050);
}

TEST_F(LaggingIndex, TheFirstFormatIsClaimedOnlyWhenTheIndexIsWhole) {
  run_keys(200);
  EXPECT_EQ(book->head().format(), 2);
  book->commit_whole_index(now);
  EXPECT_EQ(book->head().format(), 1);
  for (std::uint64_t number = 0; number < 200; ++number) {
    Record record;
    ASSERT_TRUE(record.ParseFromString(disk.read_record(key(number)).value()));
    EXPECT_EQ(record.attempts(0).state(), DONE);
  }
}

}  // namespace
}  // namespace seawall::ledger

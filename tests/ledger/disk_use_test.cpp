// How much of its disk a voter holds as keys come and expire: real RocksDB, on virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/random.hpp"
#include "ledger/book.hpp"
#include "ledger/rocks_disk.hpp"

namespace seawall::ledger {
namespace {

class DiskUse : public testing::Test {
 protected:
  static constexpr Duration kRetention = 320s;
  static constexpr Duration kRound = 10s;
  static constexpr std::uint64_t kRoundsKept = kRetention / kRound;
  static constexpr std::uint64_t kKeysEachRound = 100;
  static constexpr size_t kAnswerBytes = 1000;
  static constexpr std::uint64_t kLiveBytes = kRoundsKept * kKeysEachRound * (kAnswerBytes + 200);

  DiskUse() { restart(); }

  void restart() { book_.emplace(disk_, keys_, kRetention, now_); }

  void run_round(std::uint64_t new_keys) {
    for (const std::uint64_t end = keys_ + new_keys; keys_ < end; ++keys_) {
      Update update;
      update.set_key(std::string(as_text(key(keys_))));
      update.mutable_attempt()->set_state(ANSWERED);
      update.set_answer(answer(keys_));
      book_->apply(key(keys_), update);
    }
    book_->commit(now_ += kRound);
  }

  void expect_all_within_retention_kept() {
    for (std::uint64_t number = keys_ - kRoundsKept * kKeysEachRound; number < keys_; ++number) {
      const Record record = book_->record(key(number));
      ASSERT_EQ(record.attempts_size(), 1) << number;
      ASSERT_EQ(book_->answer(key(number), record.attempts(0)), answer(number));
    }
  }

  [[nodiscard]] std::uint64_t bytes_used() const {
    std::uint64_t bytes = 0;
    for (const auto& file : std::filesystem::directory_iterator(folder_.path())) {
      std::error_code just_deleted;
      const std::uint64_t size = file.file_size(just_deleted);
      if (!just_deleted) bytes += size;
    }
    return bytes;
  }

  /// RocksDB's threads run on real time, so they are given a few idle rounds to catch up.
  bool falls_below(std::uint64_t bytes) {
    for (int round = 0; round < 8 && bytes_used() >= bytes; ++round) {
      std::this_thread::sleep_for(500ms);
      run_round(0);
    }
    return bytes_used() < bytes;
  }

 private:
  static Key key(std::uint64_t number) {
    Random random(number);
    return std::bit_cast<Key>(std::array{random(), random()});
  }
  static std::string answer(std::uint64_t number) { return fmt::format("{:{}}", number, kAnswerBytes); }

  TempDirectory folder_;
  RocksDisk disk_{folder_.path(), false, kRetention};
  std::optional<Book> book_;
  Instant now_{1h};
  std::uint64_t keys_ = 0;
};

TEST_F(DiskUse, StaysNearRateTimesRetention) {
  for (std::uint64_t round = 0; round < 3 * kRoundsKept; ++round) run_round(kKeysEachRound);
  expect_all_within_retention_kept();
  EXPECT_TRUE(falls_below(kLiveBytes * 5 / 4)) << bytes_used();
}

TEST_F(DiskUse, RestartsLeaveNothingBehind) {
  for (std::uint64_t round = 0; round < 3 * kRoundsKept; ++round) {
    if (round % 29 == 28) restart();
    run_round(kKeysEachRound);
  }
  expect_all_within_retention_kept();
  EXPECT_TRUE(falls_below(kLiveBytes * 5 / 4)) << bytes_used();
}

TEST_F(DiskUse, IsGivenBackWhenTrafficStops) {
  for (std::uint64_t round = 0; round < kRoundsKept; ++round) run_round(kKeysEachRound);
  for (std::uint64_t round = 0; round < kRoundsKept + 2; ++round) run_round(0);
  EXPECT_TRUE(falls_below(kLiveBytes / 20)) << bytes_used();
}

}  // namespace
}  // namespace seawall::ledger

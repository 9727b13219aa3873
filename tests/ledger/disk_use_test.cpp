// How much of its disk a voter holds as keys come and expire: real files, on virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <thread>

#include "ledger/book.hpp"
#include "ledger/storage/log_store.hpp"
#include "tests/ledger/mesh_shape.hpp"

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

  Book& book() { return *book_; }

  void run_round(std::uint64_t new_keys) {
    for (const std::uint64_t end = keys_ + new_keys; keys_ < end; ++keys_) {
      book_->apply({.key = key_number(keys_), .state = State::answered}, answer(keys_), Via::owner);
    }
    book_->set_time(now_ += kRound);
    book_->commit();
  }

  void expect_all_within_retention_kept() {
    for (std::uint64_t number = keys_ - kRoundsKept * kKeysEachRound; number < keys_; ++number) {
      const Attempts attempts = book_->attempts(key_number(number));
      ASSERT_EQ(attempts.size(), 1) << number;
      ASSERT_EQ(book_->blob(attempts[0]), answer(number));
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

  /// Files are deleted on real time, so that is given a few idle rounds to catch up.
  bool falls_below(std::uint64_t bytes) {
    for (int round = 0; round < 8 && bytes_used() >= bytes; ++round) {
      std::this_thread::sleep_for(500ms);
      run_round(0);
    }
    return bytes_used() < bytes;
  }

 private:
  static std::string answer(std::uint64_t number) { return fmt::format("{:{}}", number, kAnswerBytes); }

  TempDirectory folder_;
  storage::LogStore disk_{folder_.path()};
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

TEST_F(DiskUse, KeysOutliveTheirAnswers) {
  book().set_answer_retention(kRetention / 8);
  for (std::uint64_t round = 0; round < kRoundsKept; ++round) run_round(kKeysEachRound);
  const auto has_answer = [&](std::uint64_t round) {
    const Attempt attempt = book().attempts(key_number(round * kKeysEachRound)).at(0);
    return book().blob(attempt).has_value();
  };
  EXPECT_FALSE(has_answer(0));
  EXPECT_FALSE(has_answer(kRoundsKept * 3 / 4));
  EXPECT_TRUE(has_answer(kRoundsKept * 7 / 8));
  EXPECT_TRUE(falls_below(kLiveBytes / 3)) << bytes_used();
}

TEST_F(DiskUse, IsGivenBackWhenTrafficStops) {
  for (std::uint64_t round = 0; round < kRoundsKept; ++round) run_round(kKeysEachRound);
  for (std::uint64_t round = 0; round < kRoundsKept + 2; ++round) run_round(0);
  EXPECT_TRUE(falls_below(kLiveBytes / 20)) << bytes_used();
}

}  // namespace
}  // namespace seawall::ledger

// How much of its disk a voter holds as keys come and expire: real files, on virtual time.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "ledger/storage/log_store.hpp"
#include "ledger/voter/book.hpp"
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
    for (const auto& file : std::filesystem::directory_iterator(folder_.path())) bytes += file.file_size();
    return bytes;
  }

 private:
  static std::string answer(std::uint64_t number) { return fmt::format("{:{}}", number, kAnswerBytes); }

  TempDirectory folder_;
  /// Its jobs run within its commits, so no file changes while the folder is measured.
  storage::LogStore disk_{storage::disk_at(folder_.path()), {.jobs = {[] { return true; }}}};
  std::optional<Book> book_;
  Instant now_{1h};
  std::uint64_t keys_ = 0;
};

TEST_F(DiskUse, StaysNearRateTimesRetention) {
  for (std::uint64_t round = 0; round < 3 * kRoundsKept; ++round) run_round(kKeysEachRound);
  expect_all_within_retention_kept();
  EXPECT_LT(bytes_used(), kLiveBytes * 5 / 4);
}

TEST_F(DiskUse, RestartsLeaveNothingBehind) {
  for (std::uint64_t round = 0; round < 3 * kRoundsKept; ++round) {
    if (round % 29 == 28) restart();
    run_round(kKeysEachRound);
  }
  expect_all_within_retention_kept();
  EXPECT_LT(bytes_used(), kLiveBytes * 5 / 4);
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
  EXPECT_LT(bytes_used(), kLiveBytes / 3);
}

TEST_F(DiskUse, IsGivenBackWhenTrafficStops) {
  for (std::uint64_t round = 0; round < kRoundsKept; ++round) run_round(kKeysEachRound);
  for (std::uint64_t round = 0; round < kRoundsKept + 2; ++round) run_round(0);
  EXPECT_LT(bytes_used(), kLiveBytes / 20);
}

}  // namespace
}  // namespace seawall::ledger

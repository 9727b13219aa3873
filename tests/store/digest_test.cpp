#include "store/digest.hpp"

#include <gtest/gtest.h>

#include <future>
#include <random>

#include "base/error.hpp"

namespace seawall::store {
namespace {

/// Checksums and the parts of their digest, as a database has them.
struct Copy {
  using Keys = std::map<std::string, std::string>;

  Copy() {
    for (const auto& [key, value] : Digest::first_parts({})) parts[key] = value;
  }

  void apply(const Write& change, const Entry& part) {
    for (const auto& [first, end] : change.range_erases)
      sums.erase(sums.lower_bound(first), sums.lower_bound(end));
    for (const std::string& key : change.erases) sums.erase(key);
    for (const auto& [key, value] : change.puts) sums[key] = value;
    parts[part.key] = part.value;
  }

  static std::vector<Entry> list(const Keys& keys) {
    std::vector<Entry> entries;
    for (const auto& [key, value] : keys) entries.push_back({key, value});
    return entries;
  }
  [[nodiscard]] bool is_whole() const { return Digest::agrees(list(sums), list(parts)); }

  Keys sums;
  Keys parts;
};

class DigestTest : public testing::Test {
 protected:
  void write(const Write& change) {
    digest.apply(change, [&](const Entry& part) { copy.apply(change, part); });
  }

  Copy copy;
  Digest digest{{}, Digest::first_parts({})};
};

TEST_F(DigestTest, ShowsAKeyThatHasGoneOrComeBackOrIsOld) {
  write({.puts = {{"a", "1"}, {"b", "1"}}});
  write({.puts = {{"a", "2"}}, .erases = {"b"}});
  ASSERT_TRUE(copy.is_whole());
  for (const Copy::Keys& damaged :
       {Copy::Keys{}, Copy::Keys{{"a", "1"}}, Copy::Keys{{"a", "2"}, {"b", "1"}}}) {
    copy.sums = damaged;
    EXPECT_FALSE(copy.is_whole());
  }
}

TEST_F(DigestTest, ShowsAWriteThatHasGoneWithItsPartOnceAnotherHasFollowed) {
  const Copy blank = copy;
  digest.apply({}, [&](const Entry& part) {
    write({.puts = {{"a", "1"}}});
    copy.apply({}, part);
  });
  write({.puts = {{"b", "1"}}});
  ASSERT_TRUE(copy.is_whole());
  copy.sums.erase("a");
  copy.parts["/digest/1"] = blank.parts.at("/digest/1");
  EXPECT_FALSE(copy.is_whole());
}

TEST_F(DigestTest, AgreesAfterEveryWriteInWhateverOrderTheyCommit) {
  std::mutex mutex;
  const auto write_many = [&](unsigned seed) {
    std::minstd_rand random(seed);
    const auto key = [&](char folder) { return folder + std::to_string(random() % 30); };
    for (int i = 0; i < 200; ++i) {
      const std::string first = key(i % 2 == 0 ? 'a' : 'b');
      const Write change{.puts = {{key(i % 2 == 0 ? 'b' : 'a'), std::to_string(i)}},
                         .range_erases = {{first, first + '5'}}};
      digest.apply(change, [&](const Entry& part) {
        std::this_thread::sleep_for(std::chrono::microseconds(random() % 100));
        const std::lock_guard lock(mutex);
        copy.apply(change, part);
        EXPECT_TRUE(copy.is_whole());
      });
    }
  };
  std::vector<std::future<void>> writers(10);
  for (unsigned seed = 0; auto& writer : writers) writer = std::async(std::launch::async, write_many, ++seed);
  for (auto& writer : writers) writer.get();

  const Write change{.range_erases = {{"a", "b"}}};
  Digest(Copy::list(copy.sums), Copy::list(copy.parts)).apply(change, [&](const Entry& part) {
    copy.apply(change, part);
  });
  EXPECT_TRUE(copy.is_whole());
}

TEST_F(DigestTest, TakesNoWriteAfterOneWhoseOutcomeIsUnknown) {
  EXPECT_THROW(digest.apply({.puts = {{"a", "1"}}}, [](const Entry&) { throw Error("timed out"); }), Error);
  EXPECT_THROW(write({.puts = {{"b", "1"}}}), Error);
}

}  // namespace
}  // namespace seawall::store

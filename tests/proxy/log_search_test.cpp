#include "proxy/request/log_search.hpp"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "proxy/request/access_log.hpp"

namespace seawall::test {
namespace {

using proxy::LogMatches;
using testing::ElementsAre;
using testing::HasSubstr;

class LogSearch : public testing::Test {
 protected:
  static void write(const Path& path, const std::vector<std::string>& keys) {
    proxy::AccessLog writer;
    writer.open(path);
    for (size_t i = 0; i < keys.size(); ++i) writer.add({.target = "/" + std::to_string(i), .key = keys[i]});
  }
  [[nodiscard]] LogMatches find(std::string_view key, Instant deadline = Instant::max()) const {
    return proxy::search_log(log, "key", key, deadline);
  }

  TempDirectory folder;
  Path log = folder.path() / "access.log";
};

TEST_F(LogSearch, FindsEachLineOnceWhereverItLies) {
  constexpr size_t kLines = 16000;  // over 2 MiB
  constexpr size_t kKeys = kLines / LogMatches::kMostLines;
  std::vector<std::string> keys(kLines);
  for (size_t i = 0; i < kLines; ++i) keys[i] = std::to_string(i % kKeys);
  write(log, keys);
  for (size_t key = 0; key < kKeys; ++key) {
    const LogMatches found = find(keys[key]);
    ASSERT_TRUE(found.is_complete);
    ASSERT_EQ(found.lines.size(), LogMatches::kMostLines);
    for (size_t i = 0; i < found.lines.size(); ++i) {
      ASSERT_TRUE(found.lines[i].starts_with(R"({"time")") && found.lines[i].ends_with('}'));
      ASSERT_THAT(found.lines[i], HasSubstr(fmt::format(R"("/{}")", key + i * kKeys)));
    }
  }
}

TEST_F(LogSearch, AKeyCannotPoseAsAnother) {
  write(log, {R"(x","key":"a)", "a", "ab", "\xff\n"});
  EXPECT_THAT(find("a").lines, ElementsAre(HasSubstr(R"("/1")")));
  EXPECT_THAT(find(R"(x","key":"a)").lines, ElementsAre(HasSubstr(R"("/0")")));
  EXPECT_THAT(find("\xff\n").lines, ElementsAre(HasSubstr(R"("/3")")));
}

TEST_F(LogSearch, FindsTheLineBehindAnotherWritersHalfLine) {
  write(log, {"a"});
  const std::string whole = read_file(log);
  for (size_t length = 1; length < whole.size(); ++length) {
    write_file(log, whole.substr(0, length));
    write(log, {"b"});
    const LogMatches found = find("b");
    ASSERT_EQ(found.lines.size(), 1U) << length;
    ASSERT_EQ(found.lines[0].size() + 1, whole.size()) << length;
  }
}

TEST_F(LogSearch, GoesOnIntoTheRotatedFile) {
  write(log.string() + ".1", {"b", "a"});
  write(log, {"a"});
  EXPECT_THAT(find("a").lines, ElementsAre(HasSubstr(R"("/1")"), HasSubstr(R"("/0")")));
}

TEST_F(LogSearch, KeepsTheNewestAndSaysThatItStopped) {
  write(log, std::vector<std::string>(LogMatches::kMostLines + 1, "a"));
  const LogMatches found = find("a");
  EXPECT_FALSE(found.is_complete);
  EXPECT_THAT(found.lines.front(), HasSubstr(R"("/1")"));
  EXPECT_FALSE(find("b", Clock::now()).is_complete);
}

TEST_F(LogSearch, DoesNotReadAPipe) {
  ASSERT_EQ(mkfifo(log.c_str(), 0600), 0);
  EXPECT_THROW(std::ignore = find("a"), Error);
}

}  // namespace
}  // namespace seawall::test

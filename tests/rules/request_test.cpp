#include <gmock/gmock.h>

#include "base/error.hpp"
#include "rules/backup.hpp"
#include "rules/patterns.hpp"
#include "rules/text.hpp"

namespace seawall::rules {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> lines(const Pages& pages) {
  std::vector<std::string> text;
  for (const Record& record : read_all(pages.pages)) text.push_back(to_string(record));
  return text;
}

Edited write(Book& book, const std::string& list, std::string_view text) {
  return book.edit({.list = list, .records = parse_changes(text)}, {});
}

TEST(RequestRules, HaveOneSpelling) {
  const auto records = parse_changes(
      R"(LIMIT 5 Requests every 1m Header User_Agent "a ""b"" #1*" for 1h PATH /V1//%74okens/ per Address method post # why)");
  EXPECT_EQ(
      to_string(records.at(0)),
      R"(limit 5 requests method POST path /v1/tokens header user-agent "a ""b"" #1*" per address every 60s)");
  EXPECT_EQ(records[0].expires, 3600);
  EXPECT_EQ(parse_change(to_string(records[0])).request, records[0].request);
}

TEST(RequestRules, ErrorsNameTheCauseAndNoCredential) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"path", "missing after 'path'"},
      {"path v1", "begins with /"},
      {"path /a?b=1", "has no ?"},
      {"path /a/../b", "'..'"},
      {"path /a%2Ab", "any text"},
      {"path /a path /b", "twice"},
      {"method GET,POST", "not one method"},
      {"header a \"b", "closing double quote"},
      {"header a 'b'", "double quotes"},
      {"header a: b", "no colon"},
      {"header X-API-Key sk_live", "credential"},
      {"account sk_live", "16 hex digits"},
      {"per account", "only a limit"},
      {"ja4 abc", "fingerprint"},
      {"sport 53", "is not one of"},
      {"path /" + std::string(1024, 'a'), "at most 1024"}};
  for (const auto& [words, cause] : cases) {
    EXPECT_THAT([&] { parse_change("drop requests " + words); },
                testing::ThrowsMessage<InputError>(AllOf(HasSubstr(cause), Not(HasSubstr("sk_live")))));
  }
}

TEST(RequestRules, PatternsDoNotBacktrack) {
  EXPECT_TRUE(matches_pattern("a*b*b", "abb"));
  EXPECT_FALSE(matches_pattern("a*b*b", "ab"));
  std::string pattern;
  for (int i = 0; i < 400; ++i) pattern += "*a";
  EXPECT_FALSE(matches_pattern(pattern + "*b*", std::string(32768, 'a')));
}

TEST(RequestRules, ShareTheBookWithRulesForPackets) {
  Book book;
  write(book, "protected", "allow 0.0.0.0/0");
  const Pages first = write(book, "a", "limit 5 requests path /x\ncount 0.0.0.0/0 proto udp").applied.served;
  const Pages second = write(book, "b", "drop requests path /x for 5s\ndrop requests path /y").applied.served;
  EXPECT_THAT(lines(merge(std::array{&first, &second})),
              ElementsAre("drop requests path /x", "drop requests path /y", "count 0.0.0.0/0 proto udp"));
  EXPECT_THAT(lines(book.edit({.kind = Edit::Kind::expire}, {.now = 6}).applied.served),
              ElementsAre("limit 5 requests path /x"));
  Book restored;
  restored.edit(read_backup(write_backup(book, 6)), {});
  EXPECT_EQ(write_backup(restored, 6), write_backup(book, 6));
  EXPECT_EQ(restored.table().request_size(), 2);
}

TEST(RequestRules, GuardsChangeNothing) {
  Book book;
  std::string many;
  for (size_t i = 0; i <= kMaxRequestRules; ++i) many += fmt::format("drop requests path /{}\n", i);
  EXPECT_THAT(write(book, "a", many).refusal.value_or(""), HasSubstr("the limit is 256"));
  EXPECT_THAT(write(book, "a", "drop requests service api path /*").refusal.value_or(""), HasSubstr("force"));
  EXPECT_THROW(write(book, "protected", "allow requests path /x"), InputError);
  EXPECT_EQ(book.table().size(), 0);
}

}  // namespace
}  // namespace seawall::rules

#include "cli/lost_keys.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace seawall::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

/// A ledger whose hash of a key is its name here.
class LostKeys : public testing::Test {
 protected:
  struct Request {
    std::string name;
    std::string key;
    std::string account;
    bool is_lost = true;
    bool has_note = true;
  };

  [[nodiscard]] PickedKeys pick(std::string_view text) const {
    http::Json lost = http::Json::array();
    for (const Request& request : requests) {
      if (!request.is_lost) continue;
      lost.push_back({{"id", request.name + "-1"}, {"request", request.name}});
      if (request.has_note) lost.back().update({{"key", request.key}, {"account", request.account}});
    }
    return pick_lost_keys(text, lost, [this](const std::vector<Cells>& rows, bool) {
      std::vector<std::vector<Match>> found;
      for (const Cells& cells : rows) {
        found.emplace_back();
        for (const Request& request : requests) {
          const bool has_key = cells[0] == request.key || cells[0] == '"' + request.key + '"';
          if (has_key && (request.account.empty() || std::ranges::count(cells, request.account) > 0))
            found.back().push_back({request.name, request.name, {"api"}});
        }
      }
      return found;
    });
  }

  std::vector<Request> requests;
};

TEST_F(LostKeys, AreFoundInFilesAsPeopleSaveThem) {
  requests = {{"a1", "order 1"}, {"b2", "m7;2|x"}, {"c3", "k,3"}, {"d4", "unpaid"}, {"e5", "m7"}};
  for (const std::string_view text :
       {"order 1\nm7;2|x\nk,3\n", "\ufefforder 1\r\n\r\n  m7;2|x  \r\n\"k,3\"",
        "Charges\nkey,amount\n\"\"\"order 1\"\"\",5\nm7;2|x,6\n\"k,3\",7\n",
        "order 1;5,0\r\"m7;2|x\";6,0\rk,3;7,0\r", "ID\tIdempotency-Key\n1\torder 1\n2\tm7;2|x\n3\tk,3\n",
        "order 1,\"two\nlines\"\nm7;2|x,6\n\"k,3\",7\n"}) {
    const PickedKeys picked = pick(text);
    EXPECT_THAT(picked.named, ElementsAre("a1-1", "b2-1", "c3-1")) << text;
    EXPECT_THAT(picked.doubtful, IsEmpty()) << text;
  }
}

TEST_F(LostKeys, ANearMissIsADoubt) {
  const std::map<std::string, std::vector<std::string>> exports{
      {"E621E1F8-C36C-495A-93FC-0C247A3E6E5F",
       {"e621e1f8-c36c-495a-93fc-0c247a3e6e5f", "E621E1F8C36C495A93FC0C247A3E6E5F",
        "E621E1F8-C36C-495A-93FC-0C247A3E", "idem:E621E1F8-C36C-495A-93FC-0C247A3E6E5F"}},
      {"m\u00fcller 1", {"m\xfcller 1", "m\\u00fcller 1", "m%C3%BCller%201"}},
      {"tom&jerry's", {"tom&amp;jerry&#39;s", "tom&#x26;jerry&apos;s"}},
      {"order-7", {"6F726465722D37", "\\x6f726465722d37", "0x6F726465722D37", "b3JkZXItNw=="}},
      {"001234", {"1234", "\x1b[01;31m001234\x1b[m", "5,001234"}},
      {"1234567890123456", {"1.23457E+15", "1234567890123450", "1234567890123460"}}};
  for (const auto& [key, forms] : exports) {
    requests = {{"a1", key}, {"b2", "unpaid"}};
    for (const std::string& form : forms) {
      const PickedKeys picked = pick(form + ",500\n");
      EXPECT_THAT(picked.named, IsEmpty()) << form;
      EXPECT_THAT(picked.doubtful, ElementsAre(Key("a1-1"))) << form;
    }
  }
}

TEST_F(LostKeys, OneThatANarrowColumnMayHaveCutIsADoubt) {
  requests = {{"a1", "order-1234567"}, {"b2", "unpaid-so-far"}, {"c3", "order-12", "", false}};
  EXPECT_THAT(pick("order-12,5\n").doubtful, IsEmpty());
  for (const char* cut : {"order-123", "ORDER-1234", "order-1...", "order-123\u2026", "order-12"})
    EXPECT_THAT(pick(fmt::format("order-12,5\n{},6\n", cut)).doubtful, ElementsAre(Key("a1-1"))) << cut;
}

TEST_F(LostKeys, ARowNamesTheKeyOfItsOwnAccount) {
  requests = {{"a1", "order-1", "A", false}, {"b2", "order-1", "B"}};
  const PickedKeys of_another = pick("order-1,A,500\n");
  EXPECT_THAT(of_another.named, IsEmpty());
  EXPECT_THAT(of_another.doubtful, IsEmpty());
  EXPECT_THAT(pick("order-1,A\norder-1,B\n").named, ElementsAre("b2-1"));
  for (const char* text :
       {"order-1,500\n", "order-1,A,B\n", "order-1,A\norder-1,A\n", "order-1,A\norder-1,b\n"})
    EXPECT_THAT(pick(text).doubtful, ElementsAre(Key("b2-1"))) << text;
}

TEST_F(LostKeys, OneWithoutANoteIsFoundInALongExport) {
  requests = {{.name = "a1", .key = "k-1234", .has_note = false}};
  std::string text;
  for (int i = 0; i < 5000; ++i) text += fmt::format("k-{},5\n", i);
  EXPECT_THAT(pick(text).named, ElementsAre("a1-1"));
}

TEST_F(LostKeys, AFileOfOtherThingsShowsNoService) {
  requests = {{"a1", "k-1"}, {"b2", "k-2", "", false}};
  EXPECT_THAT(pick("ch_1,500\n").services, IsEmpty());
  EXPECT_THAT(pick("k-2,500\n").services, ElementsAre("api"));
}

TEST_F(LostKeys, TheWholeListIsToldFromLinesPickedOutOfIt) {
  requests = {{"a1", "k,\""}, {"b2", "k-2"}};
  const std::string lines = "a1-1  noon  \"k,\\\"\"\nB2-1  noon\n";
  EXPECT_THAT(pick(lines).ids, ElementsAre("a1-1", "b2-1"));
  EXPECT_FALSE(pick(lines).is_whole_list);
  EXPECT_TRUE(pick("ID  TIME\n" + lines).is_whole_list);
}

TEST_F(LostKeys, AFileThatIsNotWholeIsRefused) {
  requests = {{"a1", "k-1"}};
  EXPECT_THROW((void)pick("k-1,5\n\"k-2"), InputError);
  EXPECT_THROW((void)pick("k-1,5\nk-"), InputError);
  EXPECT_THROW((void)pick(std::string_view("k\0-\0002\0", 6)), InputError);
}

}  // namespace
}  // namespace seawall::cli

#include "cli/outcome_list.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/error.hpp"

namespace seawall::cli {
namespace {

std::vector<ListedOutcome> read(const std::string& text) {
  return read_outcome_list(
      absl::StrReplaceAll(text, {{"$A", ledger::LostId{{0xa}, 1}.to_string()},
                                 {"$a", ledger::LostId{{0xa}, 2}.to_string()},
                                 {"$B", absl::AsciiStrToUpper(ledger::LostId{{0xb}, 1}.to_string())},
                                 {"$C", ledger::LostId{{0xc}, 1}.to_string()}}));
}

TEST(OutcomeList, ReadsAFileAsPeopleAndSpreadsheetsSaveIt) {
  for (const char* text :
       {"id,outcome\n$A,done\n$B,not-run\n$C,\n",
        "\xef\xbb\xbfsep=;\r\nA, B;;\r\n;;\r\n;ID;Outcome\r\n;$A;Done\r\n;$B;Not run\r\n;$C\r\n;Sum: 3;",
        "outcome\tkey\tid\rdone\t#1,2\t$A\rNOT_RUN\t\t$B\r\t\t$C\r",
        "\"id\",\"note\",\"outcome\"\n\"$A\",\"see \"\"x\"\",\n$C,,not-run\",\"done\"\n$B,,not-run,,\n",
        "id | outcome\n$A | done\u00a0\nid | outcome\n$A | done\n $B | not-run \n",
        "$A,done\nid,outcome\n$B,not-run\n"}) {
    std::string outcomes;
    for (const ListedOutcome& listed : read(text))
      outcomes += fmt::format("{:x} {} ", listed.id.key[0], listed.outcome);
    EXPECT_EQ(outcomes, "a done b not-run ") << text;
  }
}

TEST(OutcomeList, NamesWhatIsUnclear) {
  const std::string head = "id,outcome,answer_status,answer\n";
  for (const auto& [file, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "ledger lost --csv"},
           {"order-1,500\n", "ledger lost --csv"},
           {std::string("i\0d\0", 4), "UTF-16"},
           {"id,outcome,outcome\n$A,done,not-run\n", "two columns"},
           {head + "$A,\n", "no row has an outcome"},
           {head + "$A,done\n$B,#N/A\n", "line 3: the outcome"},
           {head + "order-1,done\n", "not an id"},
           {head + "$A,done\n$A,not-run\n", "lines 2 and 3"},
           {head + "$A,not-run\n$a,not-run\n", "lines 2 and 3"},
           {head + "$A,,,receipt\n", "only the outcome done"},
           {head + "$A,done,201", "no answer"},
           {head + "$A,done,OK,receipt", "status code"},
           {head + "$A,done,,\xa3 12", "not UTF-8"},
           {head + R"($A,done,,{a:1,b:2})", "do not fit"},
           {head + R"($A,done,,"{""a"":)", "cut short"}}) {
    EXPECT_THAT(std::bind_front(read, file), testing::ThrowsMessage<InputError>(testing::HasSubstr(message)))
        << file;
  }
}

TEST(OutcomeList, ItsOwnListComesBackWithAnAnswer) {
  const http::Json entry{{"id", "$A"}, {"key", "=1,\"\n$B,not-run"}, {"account", "@x"}};
  const std::string list = write_outcome_list(http::Json::array({entry}));
  EXPECT_THAT(list, testing::HasSubstr(R"(,"""=1,\""\n$B,not-run""","""@x""",)"));
  const auto outcomes =
      read(absl::StrReplaceAll(list, {{"$A,", "$A,done"}, {",,,\n", R"(,201.0,," {""a"": 1}")"}}));
  ASSERT_EQ(outcomes.size(), 1);
  EXPECT_EQ(outcomes[0].answer, (http::Json{{"status", 201},
                                            {"content_type", "application/json"},
                                            {"body_base64", absl::Base64Escape(R"( {"a": 1})")}}));
}

}  // namespace
}  // namespace seawall::cli

#include "rules/text.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace seawall::rules {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(RuleText, PrintsWhatItParsesInOneForm) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"192.0.2.7", "drop 192.0.2.7/32"},
      {"  ALLOW\t192.0.2.77/24 \r", "allow 192.0.2.0/24"},
      {"count 2001:DB8::1/32", "count 2001:db8::/32"},
      {"::FFFF:192.0.2.7", "drop 192.0.2.7/32"},
      {"allow ::ffff:c000:200/120", "allow 192.0.2.0/24"},
      {"::ffff:0:0/96", "drop ::ffff:0.0.0.0/96"},
      {"limit 10 0.0.0.0/0 ttl 0-5 Flags !ACK,syn proto 6",
       "limit 10 0.0.0.0/0 proto tcp flags syn,!ack ttl 0-5"},
      {"drop 192.0.2.7 dport 1-1023 sport 53 length 512-65535 fragments never",
       "drop 192.0.2.7/32 sport 53 dport 1-1023 length 512-65535 fragments never"},
      {"remove 192.0.2.7 proto 132", "remove 192.0.2.7/32 proto 132"},
  };
  for (const auto& [typed, printed] : cases) {
    EXPECT_EQ(to_string(parse_change(typed)), printed);
    EXPECT_EQ(parse_change(printed), parse_change(typed));
  }
}

TEST(RuleText, NamesTheLineAndTheCauseOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"drop", "missing"},
      {"block 192.0.2.1", "'block' is not an action"},
      {"010.0.0.1", "'010.0.0.1'"},
      {"192.0.2.0/33", "'192.0.2.0/33'"},
      {"limit 192.0.2.1", "limit, in packets a second, needs a number"},
      {"limit 0 192.0.2.1", "from 1 to"},
      {"192.0.2.1 sport 70000", "from 0 to 65535"},
      {"192.0.2.1 ttl 9-3", "backwards"},
      {"192.0.2.1 dport 80 dport 443", "twice"},
      {"192.0.2.1 flags syn,!syn", "twice"},
      {"192.0.2.1 proto udp flags syn", "only TCP has flags"},
      {"192.0.2.1 proto icmp dport 1", "only TCP and UDP"},
      {"192.0.2.1 for 10", "not a time"},
      {"192.0.2.1 192.0.2.2", "is not one of"},
  };
  for (const auto& [line, cause] : cases) {
    const std::string text = "\xef\xbb\xbf# a comment\r\n\r\n" + line;
    EXPECT_THAT([&] { parse_changes(text); },
                ThrowsMessage<InputError>(AllOf(HasSubstr("line 3: "), HasSubstr(cause))));
  }
}

TEST(RuleText, ReadsLifetimes) {
  EXPECT_EQ(parse_lifetime("90s"), 90);
  EXPECT_EQ(parse_lifetime("1H30m"), 5400);
  EXPECT_EQ(parse_lifetime("7d"), 7 * 86400);
  for (const char* bad : {"", "0s", "-5m", "inf", "1m2d", "9999d", "d"})
    EXPECT_THROW(parse_lifetime(bad), InputError) << bad;
}

TEST(Precedence, GoesByLengthThenConditionsThenAction) {
  ReferenceMatcher matcher;
  for (const Record& record : parse_changes(R"(drop 10.0.0.0/8
      allow 10.1.0.0/16
      drop 10.1.0.0/16 proto udp
      allow 10.1.0.0/16 sport 53
      limit 5 10.1.2.3 flags syn
      count 10.1.2.0/24)")) {
    matcher.apply(record);
  }
  const auto judge = [&](std::string_view packet) { return matcher.judge(parse_packet(packet, 443)); };
  const auto decider = [&](std::string_view packet) {
    return to_string(Change{judge(packet).decided_by.value()});
  };
  EXPECT_FALSE(judge("11.0.0.1").decided_by);
  EXPECT_EQ(decider("10.2.0.1"), "drop 10.0.0.0/8");
  EXPECT_EQ(decider("10.1.0.1"), "allow 10.1.0.0/16");
  EXPECT_EQ(decider("10.1.0.1 proto udp"), "drop 10.1.0.0/16 proto udp");
  EXPECT_EQ(decider("10.1.0.1 proto udp sport 53"), "allow 10.1.0.0/16 sport 53");
  EXPECT_EQ(decider("10.1.2.3"), "limit 5 10.1.2.3/32 flags syn");
  EXPECT_EQ(judge("10.1.2.3").counted_by.size(), 0);
  EXPECT_EQ(judge("10.1.2.3 flags ack").counted_by.size(), 1);
}

}  // namespace
}  // namespace seawall::rules

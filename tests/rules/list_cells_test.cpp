// What stands beside an entry neither changes it nor gets a good file refused.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "rules/list_file.hpp"

namespace seawall::rules {
namespace {

using testing::HasSubstr;

/// The prefixes, or the reason for the refusal.
std::string outcome(std::string_view file, std::string_view column = "") try {
  std::vector<std::string> texts;
  for (const Prefix& prefix : parse_list_file(file, column)) texts.push_back(prefix.to_string());
  return fmt::to_string(fmt::join(texts, " "));
} catch (const InputError& error) {
  return error.what();
}

TEST(ListCells, AHostIsNotWidenedToTheNetworkThatItIsIn) {
  for (const std::string_view file :
       {R"([{"ip": "11.1.2.3", "prefix_length": 16}])", R"([{"ip": "11.1.2.3", "netmask": "255.255.0.0"}])",
        R"([{"ip": "11.1.2.3", "mask": 4}])", R"([{"ip": "11.1.2.3", "mask": "411111******1111"}])"}) {
    EXPECT_THAT(outcome(file), HasSubstr("--column for single addresses")) << file;
    EXPECT_EQ(outcome(file, "ip"), "11.1.2.3/32") << file;
  }
  constexpr std::string_view kBoth = R"([{"ip": "11.1.2.3", "network": "11.1.0.0", "prefix_length": 16}])";
  EXPECT_EQ(outcome(kBoth, "ip"), "11.1.2.3/32");
  EXPECT_EQ(outcome(kBoth, "network"), "11.1.0.0/16");
  EXPECT_THAT(outcome(R"([{"ip": "11.1.0.0", "mask": 16}, {"ip": "11.2.0.7", "mask": 16}])", "ip"),
              HasSubstr("the field 'mask'"));
}

TEST(ListCells, OneCellThatLooksLikeALengthRefusesNoLog) {
  for (
      const std::string_view file :
      {"ip,proto,length\n11.0.0.3,tcp,60\n11.0.0.5,udp,1500\n11.0.0.16,udp,28\n",
       "11.0.0.3,GET,/login\n11.0.0.5,GET,/\n11.0.0.16,GET,/1\n",
       R"([{"ip": "11.0.0.3", "size": 60}, {"ip": "11.0.0.5", "size": 900}, {"ip": "11.0.0.16", "size": 28}])"})
    EXPECT_EQ(outcome(file), "11.0.0.3/32 11.0.0.5/32 11.0.0.16/32") << file;
  EXPECT_THAT(outcome("ip,owner,length\n11.0.0.3,a,32\n11.0.0.5,b,32\n11.0.0.16,c,28\n"),
              HasSubstr("line 4: does '28'"));
}

TEST(ListCells, ACommentReplacesNoHeading) {
  EXPECT_EQ(outcome("ip,reporter\n# older columns: id,ip\n11.0.0.1,12.0.0.1\n", "ip"), "11.0.0.1/32");
}

TEST(ListCells, CommasInAQuotedCellMakeNoColumns) {
  EXPECT_EQ(outcome("bob;\"12.0.0.1, 12.0.0.2, 12.0.0.3\";11.0.0.1\n"), "11.0.0.1/32");
  EXPECT_EQ(outcome("11.0.0.1\t\"seen with 12.0.0.1, 12.0.0.2, and more\"\n"), "11.0.0.1/32");
}

TEST(ListCells, ARangeInANoteStandsInForNoMissingEntry) {
  for (const std::string start : {"ip,note\n11.0.0.2,x\n", "11.0.0.1,x\n11.0.0.2,x\n"})
    EXPECT_THAT(outcome(start + ",whois:12.0.0.0 - 12.255.255.255\n"), HasSubstr("line 3 has nothing"));
}

TEST(ListCells, NetworksAreReadUnderTheUsualHeadingsOfARange) {
  for (const std::string heading :
       {"ip_from,ip_to", "From,To", "network,broadcast", "StartAddress,EndAddress", "Start IP,Last IP"})
    EXPECT_EQ(outcome(heading + "\n11.0.0.0,11.0.0.255\n"), "11.0.0.0/24") << heading;
  EXPECT_THAT(outcome("from,to\n11.0.0.4,11.0.0.7\n23.4.5.6,185.1.2.3\n"), HasSubstr("--column 1-1"));
  EXPECT_EQ(outcome("from,to\n23.4.5.6,185.1.2.3\n", "from"), "23.4.5.6/32");
}

}  // namespace
}  // namespace seawall::rules

#include "rules/list_file.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::rules {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string read(std::string_view file, std::string_view column = "") {
  std::vector<std::string> prefixes;
  for (const Prefix& prefix : parse_list_file(file, column)) prefixes.push_back(prefix.to_string());
  return fmt::to_string(fmt::join(prefixes, " "));
}

constexpr std::string_view kFirehol =
    "#\n# sample\n# Entries         : 2 subnets, 257 unique IPs\n#\n192.0.2.0/24\n198.51.100.7\n";
constexpr std::string_view kSpamhaus =
    "; Spamhaus DROP List\n192.0.2.0/24 ; SBL000001\n198.51.100.7/32 ; SBL000002\n; EOF\n";
constexpr std::string_view kSpamhausJson = R"({"cidr":"192.0.2.0/24","sblid":"SBL000001"}
{"cidr":"198.51.100.7/32","sblid":"SBL000002"}
{"type":"metadata","records":2}
)";

TEST(ListFile, AHostBesideItsNetmaskIsNotWidened) {
  const std::string_view file = "ip,netmask\n11.1.1.7,255.255.0.0\n";
  EXPECT_THAT([&] { read(file, "ip"); }, ThrowsMessage<InputError>(HasSubstr("--column 1-1")));
  EXPECT_EQ(read(file, "1-1"), "11.1.1.7/32");
  EXPECT_EQ(read(file, "1-2"), "11.1.0.0/16");
}

TEST(ListFile, JsonRowsThatAreArraysKeepTheirColumns) {
  const std::string_view flows = R"({"rows": [["11.1.1.1", "11.9.9.9", "scan"]]})";
  EXPECT_THAT([&] { read(flows); }, ThrowsMessage<InputError>(HasSubstr("--column")));
  EXPECT_EQ(read(flows, "1"), "11.1.1.1/32");
  EXPECT_THROW(read(R"([["11.1.1.0", "255.255.255.0"]])"), InputError);
  EXPECT_THROW(read(R"([["11.1.1.0", 24]])"), InputError);
  EXPECT_EQ(read(R"([["11.1.1.1", 100], ["11.1.1.3", 24]])"), "11.1.1.1/32 11.1.1.3/32");
}

TEST(ListFile, EveryFormGivesTheSameEntries) {
  const std::vector<std::string_view> files = {
      kFirehol,
      kSpamhaus,
      kSpamhausJson,
      R"(["192.0.2.0/24", "198.51.100.7"])",
      R"({"meta":{"for":"203.0.113.1"},"data":[{"ipAddress":"192.0.2.0/24"},{"ipAddress":"198.51.100.7"}]})",
      "[Blocked]\n192.0.2.0/24\n198.51.100.7\n",
      "# Start\tEnd\n192.0.2.0\t192.0.2.255\t24\n198.51.100.7\t198.51.100.7\t32\n",
      "192.0.2.0,255.255.255.0\n198.51.100.7,255.255.255.255\n",
      "Network;Prefix length\n192.0.2.0;24\n198.51.100.7;/32\n",
      "192.0.2.0/24\n198.51.100.7",
      "192.0.2.0/24\r198.51.100.7\r",
      "::ffff:192.0.2.0/120\n::ffff:198.51.100.7\n",
      R"(["192.0.2.0/24", "::ffff:198.51.100.7"])",
      "\xef\xbb\xbf\r\n 192.0.2.17/255.255.255.0 # a \"note\r\n\r\n\t198.51.100.7 \r\n",
      "\t192.0.2.0/24\n198.51.100.7\n",
      "192.0.2.0 - 192.0.2.255\nSome-Org:198.51.100.7-198.51.100.7\n",
      "192.0.2.0/24,\"scanners, noisy\"\n198.51.100.7\n",
      "duration,reason,value\n24h,\"two\nlines, \"\"quoted\"\"\",192.0.2.0/24\n1h,x,\"198.51.100.7\"\n",
      "Blocked sources;;\n;;\nReason;Address;Score\na, b;192.0.2.0/24;1,5\n;198.51.100.7;2\n;;\n",
      "score\tipAddress\n100\t192.0.2.0/24\nscore\tipAddress\n90\t198.51.100.7\n",
  };
  for (const std::string_view file : files) EXPECT_EQ(read(file), "192.0.2.0/24 198.51.100.7/32") << file;
}

TEST(ListFile, ARowThatBeginsAsACommentDoesIsNeverSkipped) {
  for (const std::string_view file : {
           "Ticket;Reason;IP\r\n4411;cards;192.0.2.1\r\n;cards;192.0.2.2\r\n",
           "Ticket;Reason;IP\n;cards;192.0.2.1\n4412;cards;192.0.2.2\n",
           "; a note\nTicket;Reason;IP\n;;192.0.2.1\n; see; also; example.com\n1; cards; 192.0.2.2\n",
           "#,Reason,IP\n\"#1\",cards,192.0.2.1\n# 2,cards,192.0.2.9\n3,cards,192.0.2.2\n",
           "; 192.0.2.8\n192.0.2.1\n#192.0.2.9\n;x;192.0.2.9\n192.0.2.2\n",
       })
    EXPECT_EQ(read(file), "192.0.2.1/32 192.0.2.2/32") << file;
  for (const std::string_view file : {"1;a;192.0.2.1\n#N/A;a;192.0.2.2\n",
                                      "n,ip\n#1,192.0.2.1\n2,192.0.2.2\n", "1;a;192.0.2.1\n;a;192.0.2.256\n"})
    EXPECT_THAT([&] { read(file); }, ThrowsMessage<InputError>(HasSubstr("line 2"))) << file;
}

TEST(ListFile, ARowThatASemicolonCommentsOutBlocksNothing) {
  EXPECT_EQ(read("a;2027-01-01;192.0.2.1\n;b;2027-01-02;192.0.2.9\n"), "192.0.2.1/32");
  EXPECT_EQ(read(";b.example;192.0.2.9\na.example;192.0.2.1\n"), "192.0.2.1/32");
  EXPECT_EQ(read("a;10.0.0.1;192.0.2.1\n;b;10.0.0.2;192.0.2.9\n", "3"), "192.0.2.1/32");
  EXPECT_EQ(read("a;192.0.2.1;10.0.0.1\n;192.0.2.2;10.0.0.2\n", "2"), "192.0.2.1/32 192.0.2.2/32");
  EXPECT_EQ(read("a; 192.0.2.1\n; 192.0.2.2\n"), "192.0.2.1/32 192.0.2.2/32");
  EXPECT_THAT([] { read("a;192.0.2.1\n; 192.0.2.9\n"); }, ThrowsMessage<InputError>(HasSubstr("line 2")));
}

void expect_refusal(std::string_view file, std::string_view column, const std::string& cause) {
  EXPECT_THAT([&] { read(file, column); }, ThrowsMessage<InputError>(HasSubstr(cause))) << file;
}

TEST(ListFile, ANetworkBelowASingleAddressIsNeverReadAsOneAddress) {
  for (const std::string_view file : {
           "Start IP,End IP,Reason\r\n192.0.2.1,,cards\r\n192.0.3.0,192.0.3.255,botnet\r\n",
           "IP,Netmask\n192.0.2.1,\n192.0.3.0,255.255.255.0\n",
           "IP;Prefix length\n192.0.2.1\n192.0.3.0;24\n",
       })
    EXPECT_EQ(read(file), "192.0.2.1/32 192.0.3.0/24") << file;
  for (const std::string heading : {"#IP,Prefix length\n", "IP,CIDR\n", ""})
    expect_refusal(heading + "192.0.2.1,32\n192.0.3.0,24\n192.0.2.2,32\n192.0.2.3\n", "", "--column 1-2");
  expect_refusal("From,To\n192.0.2.1,\n192.0.3.5,192.0.3.99\n", "", "line 3: several columns");
}

TEST(ListFile, AnotherColumnsAddressIsNeverTaken) {
  const std::string heading = "Date;Customer;Attacker\n";
  const std::string row = "2027-01-01;10.0.0.1;192.0.2.1\n";
  const std::string comment = ";2027-01-02;10.0.0.2;192.0.2.9\n";
  EXPECT_EQ(read(heading + row + comment, "Attacker"), "192.0.2.1/32");
  EXPECT_EQ(read(heading + comment + row, "Attacker"), "192.0.2.1/32");
  expect_refusal(heading + comment, "Attacker", "line 2: this may be a row or a comment");
  expect_refusal("a;10.0.0.1;192.0.2.1;note\n;b;10.0.0.2;192.0.2.9\n", "3", "line 2: this may be");
  expect_refusal("Attacker\tCustomer\n192.0.2.1\t10.0.0.1\n\t10.0.0.2\n", "Attacker", "line 3 has nothing");
  expect_refusal("Attacker\tCustomer\n\t10.0.0.2\n", "1", "line 2 has nothing");
  constexpr std::string_view kJson = R"({"blocked":[{"ip":"192.0.2.1"}],"allowed":[{"ip":"10.0.0.2"}]})";
  expect_refusal(kJson, "", "('allowed.ip', 'blocked.ip')");
  EXPECT_EQ(read(kJson, "blocked.ip"), "192.0.2.1/32");
  expect_refusal(kJson, "ocked.ip", "no addresses in a field");
  EXPECT_EQ(read(R"({"eu":{"v4":["192.0.2.1"]},"us":{"v4":["192.0.2.2"]}})", "v4"),
            "192.0.2.1/32 192.0.2.2/32");
}

TEST(ListFile, NoRowIsLostInSilence) {
  for (const std::string_view file : {
           "Ticket;Why;IP\r\n;\"cards\ntesting\";192.0.2.1\r\n1;a;192.0.2.2\r\n",
           "Ticket,Why,IP\r\nJira #7,\"cards\ntesting\",192.0.2.1\r\na,b,192.0.2.2\r\n",
           "192.0.2.1,\"a\nb\"\r192.0.2.2,c",
           "192.0.2.1\r192.0.2.2\n",
           "# said,\"open\n192.0.2.1\n# closed\"\n192.0.2.2\n",
           ";IP;Why\n;192.0.2.1;a\n;192.0.2.2;b\n",
           "Ticket\tIP\n\t192.0.2.1\n7\t192.0.2.2\n",
           ";192.0.2.8\n192.0.2.1\n;192.0.2.9\n192.0.2.2\n",
       })
    EXPECT_EQ(read(file), "192.0.2.1/32 192.0.2.2/32") << file;
  EXPECT_EQ(read("Ticket;Why;IP;Seen by\n1;a;192.0.2.1\n;b;192.0.2.2;10.0.0.5\n", "IP"),
            "192.0.2.1/32 192.0.2.2/32");
  for (const std::string_view column : {"", "IP"})
    expect_refusal("IP;Why\n192.0.2.1;a\n192.0.2.3, 192.0.2.2;b\n", column, "line 3");
}

TEST(ListFile, ASecondCellInDoubtIsRefused) {
  expect_refusal("192.0.2.0,192.0.2.255\n", "1-3", "no column 3");
  expect_refusal("Network\tPrefix length\n192.0.100.0\t24\n192.0.2.0\t\t24\n", "",
                 "line 3: column 2 is empty");
  expect_refusal("192.0.2.5\t\t192.0.2.99\n", "1-2", "line 1: column 2 is empty");
  expect_refusal("IP,Last\n192.0.2.1,\n192.0.2.2,14\n", "", "line 3: does '14'");
  EXPECT_EQ(read("IP,End\n192.0.2.1,\n192.0.2.2,2027-03-01\n", "1-1"), "192.0.2.1/32 192.0.2.2/32");
  EXPECT_EQ(read("192.0.2.1\n192.0.3.0,24\n", "1-2"), "192.0.2.1/32 192.0.3.0/24");
  EXPECT_EQ(read("Start\tEnd\tWhy\n192.0.2.1\t\ta\n"), "192.0.2.1/32");
}

TEST(ListFile, ALineBehindASemicolonIsNotGuessedAt) {
  for (const std::string_view file : {
           "IP;Network;Why\n192.0.2.1;;a\n;192.0.3.0/24;b\n",
           "; my list\n\n;192.0.2.1\n;192.0.2.2\n",
           "IP;Why\n\n;192.0.2.1;a\n",
       })
    expect_refusal(file, "", "line 3: this may be a row or a comment");
  for (const std::string_view file : {
           "IP;Why\n192.0.2.1;a\n;192.0.2.9;b\n",
           "192.0.2.1 ; a\n;192.0.2.9\n",
           "Ticket;IP;Why\r\n;192.0.2.1;\"cards\ntesting\"\r\n",
       })
    EXPECT_EQ(read(file), "192.0.2.1/32") << file;
  EXPECT_EQ(read("Ticket;IP;Why\n1;192.0.2.1;a\n;192.0.2.2;\"cards\ntesting\""), "192.0.2.1/32 192.0.2.2/32");
  EXPECT_EQ(read(";192.0.2.1\n", "2"), "192.0.2.1/32");
}

TEST(ListFile, ARowThatPartlyLooksLikeACommentIsRead) {
  size_t refused = 0;
  for (const std::string_view file : {
           "Ticket,IP,Why\nJira #7,192.0.2.1,\"cards\ntesting\"\n",
           "Ticket;Why;IP\n;cards;192.0.2.1\n",
       }) {
    try {
      EXPECT_EQ(read(file), "192.0.2.1/32") << file;
    } catch (const InputError& error) {
      EXPECT_THAT(error.what(), HasSubstr("line ")) << file;
      ++refused;
    }
  }
  test::OpenBug bug("what follows # or ; may be a comment");
  bug.expect_at_most("files refused", refused, 0, 2);
}

TEST(ListFile, ARangeBecomesTheFewestPrefixes) {
  EXPECT_EQ(read("192.0.2.10-192.0.2.17"), "192.0.2.10/31 192.0.2.12/30 192.0.2.16/31");
  EXPECT_EQ(read("192.0.2.0/25 - 192.0.3.0/24\n"), "192.0.2.0/23");
  EXPECT_EQ(read("0.0.0.0-255.255.255.255"), "0.0.0.0/0");
  EXPECT_EQ(read("2001:db8:: - 2001:db8::2"), "2001:db8::/127 2001:db8::2/128");
}

TEST(ListFile, SeveralColumnsOfAddressesNeedAChoice) {
  constexpr std::string_view kFile = "Victim,Attacker\n203.0.113.1,192.0.2.9\n";
  EXPECT_THAT([&] { read(kFile); }, ThrowsMessage<InputError>(HasSubstr("line 2: several columns")));
  EXPECT_EQ(read(kFile, "attacker"), "192.0.2.9/32");
  EXPECT_EQ(read(kFile, "2"), "192.0.2.9/32");
  EXPECT_THAT([&] { read(kFile, "source"); }, ThrowsMessage<InputError>(HasSubstr("no column 'source'")));
}

TEST(ListFile, AFireholSetIsCheckedByItsAddressesAndNotItsSubnets) {
  const std::string header = "# Entries : 2 subnets, 768 unique IPs\n";
  EXPECT_EQ(read(header + "192.0.2.0/24\n192.0.3.0/24\n198.51.100.0/24\n"),
            "192.0.2.0/24 192.0.3.0/24 198.51.100.0/24");
  EXPECT_THAT([&] { read(header + "192.0.2.0/24\n192.0.3.0/24\n"); },
              ThrowsMessage<InputError>(HasSubstr("has 512")));
}

TEST(ListFile, AnEntryInTwoColumnsIsNeverReadAsOneAddress) {
  EXPECT_EQ(read("192.0.2.0\t192.0.2.255\t24\n", "1"), "192.0.2.0/24");
  EXPECT_EQ(read("start_ip,end_ip\n192.0.2.9,192.0.2.11\n"), "192.0.2.9/32 192.0.2.10/31");
  EXPECT_EQ(read("ip-a,note,ip-b\n192.0.2.9,x,192.0.2.11\n", "ip-a-ip-b"), "192.0.2.9/32 192.0.2.10/31");
  for (const std::string_view file :
       {"192.0.2.0,24\n", "192.0.2.9,192.0.2.9\n192.0.2.0,192.0.2.255\n10.0.0.0,10.0.0.7\n"}) {
    EXPECT_THAT([&] { read(file, "1"); }, ThrowsMessage<InputError>(HasSubstr("--column 1-2")));
    EXPECT_THAT(read(file, "1-2"), HasSubstr("192.0.2.0/24"));
    EXPECT_THAT(read(file, "1-1"), HasSubstr("192.0.2.0/32"));
  }
  EXPECT_EQ(read("192.0.2.0\t24\n192.0.2.77\t9\n192.0.2.78\t8\n"),
            "192.0.2.0/32 192.0.2.77/32 192.0.2.78/32");
}

TEST(ListFile, AGuessAtTheNextColumnWidensNoEntry) {
  for (const std::string heading : {"ip,last_ip\n", "first_ip,last_ip\n", "ip,end\n", "a,b\n", ""}) {
    const std::string file = heading + "11.0.0.4,11.0.0.7\n23.4.5.6,185.1.2.3\n";
    expect_refusal(file, "", "--column 1-2");
    expect_refusal(file, "1", "--column 1-1");
    EXPECT_EQ(read(file, "1-1"), "11.0.0.4/32 23.4.5.6/32");
  }
  expect_refusal("attacker,victim\n11.0.0.4,11.0.0.7\n", "attacker", "--column 1-1");
  expect_refusal("start_ip,end_ip\n23.4.5.6,185.1.2.3\n", "start_ip", "--column 1-1");
  expect_refusal("11.0.0.0,255.255.0.255\n", "1-2", "is not an address");
  EXPECT_EQ(read("first_ip,last_ip\n11.0.0.0,11.0.0.255\n"), "11.0.0.0/24");
}

TEST(ListFile, NoEntryIsTakenForATitle) {
  EXPECT_EQ(read("Botnet #1:11.0.1.0-11.0.1.255\nBad net:11.0.3.0-11.0.3.255\n"), "11.0.1.0/24 11.0.3.0/24");
  EXPECT_EQ(read("Device,IP\n10\" tablet,11.0.0.1\nphone,11.0.0.2\n"), "11.0.0.1/32 11.0.0.2/32");
  for (const std::string first : {"Bad net:11.0.1.0-11.0.1.2555", "drop 11.0.0.1", "drop 2001:db8::1"})
    expect_refusal(first + "\n11.0.0.2\n", "", "line 1");
}

TEST(ListFile, ALengthInAFieldOfItsOwnIsUsedOrAskedAbout) {
  for (const std::string_view file :
       {R"([{"network": "11.1.0.0", "prefix_length": 16}])",
        R"([{"ip": "11.1.0.0", "netmask": "255.255.0.0"}])",
        R"({"nftables": [{"set": {"elem": [{"prefix": {"addr": "11.1.0.0", "len": 16}}]}}]})"})
    EXPECT_EQ(read(file), "11.1.0.0/16") << file;
  expect_refusal(R"([{"ip": "11.1.0.0", "bits": 16}])", "", "the field 'bits'");
  EXPECT_EQ(read(R"([{"ip": "11.1.0.7", "length": 20}])"), "11.1.0.7/32");
  expect_refusal("network,owner,prefix_length\n11.1.0.0,y,16\n", "", "--column 1-3");
  EXPECT_EQ(read("network,owner,prefix_length\n11.1.0.0,y,16\n", "1-3"), "11.1.0.0/16");
  expect_refusal("IP,CIDR\n11.0.0.7,/24\n11.1.0.0,/16\n", "", "--column 1-2");
}

TEST(ListFile, OrdinaryExportsAreRead) {
  const std::vector<std::pair<std::string_view, std::string_view>> files = {
      {"\"@timestamp\",\"source.ip\"\n\"Jan 8\",11.0.0.1\n\"Jan 9\",11.0.0.2\n", "source.ip"},
      {"Bad net:11.0.0.1-11.0.0.1\nAcme, Inc:11.0.0.2-11.0.0.2\n", ""},
      {"11.0.0.1 # same actor as 12.0.0.5, 12.0.0.9\n11.0.0.2\n", ""},
      {"#,IP,Reporter\n1,11.0.0.1,12.0.0.1\n2,11.0.0.2,12.0.0.1\n", "IP"},
      {R"({"asn":64500,"prefixes":["11.0.0.1/32","11.0.0.2/32"]})", ""}};
  for (const auto& [file, column] : files) EXPECT_EQ(read(file, column), "11.0.0.1/32 11.0.0.2/32") << file;
}

TEST(ListFile, ACloudsRangesAreReadWhole) {
  constexpr std::string_view kRanges = R"({
  "syncToken": "1700000000",
  "createDate": "2027-01-01-00-00-00",
  "prefixes": [{"ip_prefix": "192.0.2.0/24", "region": "north-1"}, {"ip_prefix": "198.51.100.0/25"}],
  "ipv6_prefixes": [{"ipv6_prefix": "2001:db8::/32", "region": "north-1"}]
})";
  EXPECT_EQ(read(kRanges), "192.0.2.0/24 198.51.100.0/25 2001:db8::/32");
  EXPECT_EQ(read(kRanges, "IPv6_prefix"), "2001:db8::/32");
  constexpr std::string_view kByUse = R"({"hooks": ["192.0.2.0/24"], "web": ["198.51.100.0/24"]})";
  EXPECT_THAT([&] { read(kByUse); }, ThrowsMessage<InputError>(HasSubstr("('hooks', 'web')")));
  EXPECT_EQ(read(kByUse, "web"), "198.51.100.0/24");
}

TEST(ListFile, WhatIsNotAListIsRefusedWithItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"192.0.2.1\n010.0.0.1\n", "line 2: '010.0.0.1'"},
      {"192.0.2.256\n192.0.2.1\n", "line 1: '192.0.2.256'"},
      {"example.com\n192.0.2.1\n", "line 1: 'example.com'"},
      {"192.0.2.1\n10.1\n", "line 2"},
      {"192.0.2.9-192.0.2.1\n", "line 1"},
      {"192.0.2.1-2001:db8::1\n", "line 1"},
      {"192.0.2.0/255.0.255.0\n", "line 1"},
      {"192.0.2.1\n192.0.2.2,192.0.2.3\n", "line 2: several columns"},
      {"192.0.2.1,\"open\n192.0.2.2\n", "line 1: a quoted field"},
      {"\n<!DOCTYPE html>\n<title>404</title>", "web page"},
      {"Too many requests\n", "line 1"},
      {R"({"error":"rate limited","ip":"192.0.2.1"})", "no array of addresses"},
      {R"({"prefixes":[{"ip":"192.0.2.0/24"},{"ip":"192.0.2.256"}]})", "field 'prefixes.ip': '192.0.2.256'"},
      {R"({"prefixes":[{"ip":"192.0.2.0/24"},)", "cut short"},
      {"{\n'prefixes': []}", "not JSON"},
      {R"({"asn":64496,"rir":"arin"})", "no \"cidr\""},
      {std::string(1'000'000, '['), "levels deep"},
      {"192.0.2.0\t192.0.2.255\n198.51.100.9\t198.51.100.1\n", "line 2"},
      {"\x1f\x8b\x08", "gunzip"},
      {std::string("1\0009\0", 4), "UTF-16"},
      {"198.51.100.7\n192.0.2.0/2", "cut short"},
  };
  for (const auto& [file, cause] : cases)
    EXPECT_THAT([&] { read(file); }, ThrowsMessage<InputError>(HasSubstr(cause))) << file;
}

TEST(ListFile, APublishedListThatIsCutAnywhereIsRefusedOrEmpty) {
  for (const std::string_view file : {kFirehol, kSpamhaus, kSpamhausJson}) {
    for (size_t length = 0; length < file.size() - 1; ++length) {
      try {
        EXPECT_EQ(read(file.substr(0, length)), "") << file.substr(0, length);
      } catch (const InputError&) {
        continue;
      }
    }
  }
}

}  // namespace
}  // namespace seawall::rules

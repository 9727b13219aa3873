// A list is read as it was meant, or refused with the option that reads it so.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <regex>

#include "base/error.hpp"
#include "base/random.hpp"
#include "rules/list_file.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::rules {
namespace {

using testing::HasSubstr;

std::string joined(const std::vector<Prefix>& prefixes) {
  std::string text;
  for (const Prefix& prefix : prefixes) text += (text.empty() ? "" : " ") + prefix.to_string();
  return text;
}

/// The prefixes, or the reason for the refusal.
std::string outcome(std::string_view file, std::string_view column = "") try {
  return joined(parse_list_file(file, column));
} catch (const InputError& error) {
  return std::string("refused: ") + error.what();
}

TEST(ListReadings, AColumnHasOneMeaningInTheWholeFile) {
  EXPECT_EQ(outcome("network,netmask\n11.7.0.0,255.255.0.0\n3fff:10::,ffff:ffff::\n3fff:20::,48\n"),
            "11.7.0.0/16 3fff:10::/32 3fff:20::/48");
  for (const char* column : {"", "1-2"}) {
    EXPECT_EQ(
        outcome("start_ip,end_ip\n11.0.0.0,11.0.0.255\n192.0.0.0,192.0.0.0\n224.0.0.0,255.255.255.255\n",
                column),
        "11.0.0.0/24 192.0.0.0/32 224.0.0.0/3");
    EXPECT_THAT(outcome("11.0.0.0,11.0.0.255\n12.0.0.0,12.0.0.255\n13.0.0.0,255.255.0.0\n", column),
                HasSubstr("line 3"));
  }
  EXPECT_THAT(outcome("ip,prefix_length\n11.0.0.0,24\n12.0.0.0,n/a\n"), HasSubstr("line 3"));
}

TEST(ListReadings, ACountOfAddressesIsNoLength) {
  const std::string file =
      "registry|ZZ|ipv4|11.7.0.8|8|20120101\nregistry|ZZ|ipv4|11.8.0.0|768|20120101\n"
      "registry|ZZ|ipv6|3fff:10::|32|20120101\n";
  for (const char* column : {"", "4", "4-5"})
    EXPECT_THAT(outcome(file, column), HasSubstr("--column 4-5:count"));
  EXPECT_EQ(outcome(file, "4-5:count"), "11.7.0.8/29 11.8.0.0/23 11.8.2.0/24 3fff:10::/32");
  EXPECT_THAT(outcome("11.7.0.8,8\n", "1-2"), HasSubstr("--column 1-2:length"));
  EXPECT_EQ(outcome("11.7.0.8,8\n", "1-2:length"), "11.0.0.0/8");
  EXPECT_THAT(outcome(R"([{"network": "11.7.0.0", "size": 65536}])"), HasSubstr("refused"));
}

TEST(ListReadings, EachOfSeveralJoinedFilesMustBeWhole) {
  const std::string spamhaus = "; Spamhaus DROP List\n11.0.0.0/16 ; SBL1\n";
  EXPECT_EQ(outcome(spamhaus + "; EOF\n" + spamhaus + "; EOF\n"), "11.0.0.0/16 11.0.0.0/16");
  EXPECT_THAT(outcome(spamhaus + "; EOF\n" + spamhaus), HasSubstr("cut short"));
  EXPECT_THAT(outcome(spamhaus + spamhaus + "; EOF\n"), HasSubstr("cut short"));
  const std::string firehol = "# Entries : 2 unique IPs\n11.0.0.1\n";
  EXPECT_EQ(outcome(firehol + "11.0.0.2\n" + firehol + "11.0.0.3\n"),
            "11.0.0.1/32 11.0.0.2/32 11.0.0.1/32 11.0.0.3/32");
  EXPECT_THAT(outcome(firehol + "11.0.0.2\n" + firehol), HasSubstr("cut short"));
}

TEST(ListReadings, QuotesInCommentsSwallowNoEntry) {
  for (const std::string before : {"11.0.0.2 ", ""})
    EXPECT_THAT(outcome(fmt::format("11.0.0.1\n{0};\"cards,\n11.0.0.3 ;mail\n{0};of May\"\n", before)),
                HasSubstr("line 3"));
}

TEST(ListReadings, JsonHasOneFieldOfAddressesOrOneForEachFamily) {
  EXPECT_THAT(outcome(R"({"blocked": ["11.0.0.0/24"], "allowed": ["3fff::2"]})"),
              HasSubstr("('allowed', 'blocked')"));
  for (const auto& [v4, v6] :
       {std::pair("addresses", "ipv6_addresses"), {"ipv4_cidrs", "ipv6_cidrs"}, {"v4", "v6"}}) {
    EXPECT_EQ(outcome(fmt::format(R"({{"errors": [], "{}": ["11.0.0.1"], "{}": ["3fff::2"]}})", v4, v6)),
              "11.0.0.1/32 3fff::2/128");
  }
  EXPECT_THAT(outcome(R"({"errors": [{"status": "429", "meta": {"ip": "11.0.0.7"}}]})"),
              HasSubstr("no array of addresses"));
  EXPECT_EQ(
      outcome(R"([{"ip": "11.0.0.0", "prefix_length": 24.0}, {"ip": "12.0.0.7", "prefix_length": null}])"),
      "11.0.0.0/24 12.0.0.7/32");
}

TEST(ListReadings, AnErrorPageOfAnyShapeIsNoList) {
  const std::string said = outcome(R"({"detail": [{"message": "too many calls", "ip": "11.0.0.7"}]})");
  EXPECT_TRUE(said.starts_with("refused") || said == "11.0.0.7/32") << said;
  test::OpenBug bug("its bytes are those of a list with one entry");
  bug.expect_at_most("pages taken", said.starts_with("refused") ? 0 : 1, 0, 1);
}

IpAddress with_host_bits(const Prefix& prefix) {
  const ByteView first = prefix.address().bytes();
  Bytes bytes(first.begin(), first.end());
  for (int bit = prefix.length(); bit < prefix.address().bit_count(); ++bit)
    bytes[bit / 8] |= 0x80 >> bit % 8;
  return IpAddress::from_bytes(bytes);
}

IpAddress netmask_of(const Prefix& prefix) {
  return Prefix(with_host_bits(Prefix(prefix.address(), 0)), prefix.length()).address();
}

struct Dialect {
  std::vector<const char*> headings;
  std::string (*extent)(const Prefix&);
};

TEST(ListReadings, RandomPrefixesInEveryDialectReadBackExactlyOrByAnOptionThatTheRefusalNames) {
  const std::vector<const char*> sizes = {"prefix_length", "Netmask", "cidr", "size", "x"};
  const std::vector<Dialect> dialects = {
      {sizes, [](const Prefix& it) { return std::to_string(it.length()); }},
      {sizes, [](const Prefix& it) { return fmt::format("/{}", it.length()); }},
      {sizes, [](const Prefix& it) { return fmt::format("{}.0", it.length()); }},
      {sizes, [](const Prefix& it) { return netmask_of(it).to_string(); }},
      {sizes,
       [](const Prefix& it) {
         return it.address().is_v4() ? fmt::format("{:#x}", netmask_of(it).v4())
                                     : std::to_string(it.length());
       }},
      {{"end", "last_ip", "to", "broadcast", "x"},
       [](const Prefix& it) { return with_host_bits(it).to_string(); }},
      {{"count", "size", "x"}, [](const Prefix& it) {
         return std::to_string(it.address().is_v4() ? 1 << (32 - it.length()) : it.length());
       }}};
  const std::regex option(R"(--column ([-\w:]+))");
  size_t read_at_once = 0;
  for (std::uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    Random random(seed);
    const auto pick = [&](const auto& choices) { return choices[random.below(choices.size())]; };
    const Dialect& dialect = dialects[seed % dialects.size()];
    const char separator = pick(std::string_view(",;\t|"));
    const bool is_count = &dialect == &dialects.back();  // a count of 2 cannot be told from any small number
    const bool has_id = random.chance(0.3);
    const bool has_gap = random.chance(0.3);
    const auto row = [&](const std::string& id, const std::string& first, const std::string& extent) {
      return fmt::format("{1}{2}{0}{3}{4}\r\n", separator, has_id ? id + separator : "", first,
                         has_gap ? fmt::format("ZZ{}", separator) : "", extent);
    };
    std::string file = random.chance(0.7)
                           ? row("id", pick(std::array{"ip", "start", "network"}), pick(dialect.headings))
                           : "";
    std::vector<Prefix> prefixes(1 + random.below(6));
    for (size_t i = 0; i < prefixes.size(); ++i) {
      const bool is_v4 = random.chance(0.8);
      const IpAddress address =
          is_v4
              ? IpAddress::from_v4((1U << 24) + random.below(222U << 24))
              : *IpAddress::parse(fmt::format("3fff:{:x}:{:x}::7", random.below(65536), random.below(65536)));
      prefixes[i] =
          Prefix(address, random.chance(0.2) ? address.bit_count()
                                             : static_cast<int>(is_v4 ? 8 + random.below(is_count ? 23 : 24)
                                                                      : 20 + random.below(45)));
      file += row(std::to_string(i + 1), prefixes[i].address().to_string(), dialect.extent(prefixes[i]));
    }
    std::vector<std::string> outcomes = {outcome(file)};
    read_at_once += outcomes[0] == joined(prefixes) ? 1 : 0;
    for (size_t i = 0; i < outcomes.size() && outcomes.size() < 12; ++i) {
      const std::string said = outcomes[i];
      for (std::sregex_iterator it(said.begin(), said.end(), option), end; it != end; ++it)
        outcomes.push_back(outcome(file, (*it)[1].str()));
    }
    EXPECT_THAT(outcomes, testing::Contains(joined(prefixes))) << "seed " << seed << "\n" << file;
  }
  EXPECT_GT(read_at_once, 500U);
}

}  // namespace
}  // namespace seawall::rules

#include "asmap/as_map.hpp"

#include <gmock/gmock.h>

#include <boost/iostreams/device/back_inserter.hpp>
#include <boost/iostreams/filter/bzip2.hpp>
#include <boost/iostreams/filter/gzip.hpp>
#include <boost/iostreams/filtering_stream.hpp>

#include "asmap/graph.hpp"
#include "base/error.hpp"

namespace seawall::asmap {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

template <class Compressor>
std::string compress(const std::string& text) {
  std::string packed;
  {
    boost::iostreams::filtering_ostream out;
    out.push(Compressor());
    out.push(boost::iostreams::back_inserter(packed));
    out << text;
  }
  return packed;
}

TEST(Relationships, ReadTheSameHoweverTheFileWasSaved) {
  for (const char* text :
       {"# source:topology\n1|2|-1\n2|3|0|bgp\n",
        "\xEF\xBB\xBF"
        "1|2|-1\r\n\r\n2|3|0\r\n",
        "1|2|-1\r2|3|0", "Links\nprovider,customer,kind\n\"1\",\"2\",\"-1\"\nAS2; as3; 0\n"}) {
    EXPECT_THAT(parse_relationships(text, "map"), ElementsAre(AsLink{1, 2, false}, AsLink{2, 3, true}))
        << text;
  }
}

TEST(Relationships, ABadLineIsNamed) {
  EXPECT_THAT([] { parse_relationships("1|2|-1\n2|3|7\n", "map"); },
              ThrowsMessage<InputError>(HasSubstr("map:2")));
  EXPECT_THAT([] { parse_relationships("1|2|-1\n2|3", "map"); },
              ThrowsMessage<InputError>(HasSubstr("map:2")));
  EXPECT_THROW(parse_relationships("<html>Not found</html>", "map"), InputError);
  EXPECT_THROW(parse_relationships("n/a|2|-1\n2|3|0\n", "map"), InputError);
  for (const std::string cell : {"#N/A", "#REF!", "#DIV/0!", "\"#NAME?\""})
    EXPECT_THROW(parse_relationships("1,2,-1\n" + cell + ",3,0\n", "map"), InputError) << cell;
  EXPECT_THROW(parse_relationships("", "map"), InputError);
}

TEST(PrefixTable, FindsTheLongestMatchInEitherFamily) {
  const PrefixTable table =
      parse_prefix_table("192.0.0.0\t16\t1\n192.0.2.0\t24\t2_3\n2001:db8::/32 4,5\n", "prefixes");
  EXPECT_EQ(table.find(*IpAddress::parse("192.0.2.9")), 2);
  EXPECT_EQ(table.find(*IpAddress::parse("192.0.3.9")), 1);
  EXPECT_EQ(table.find(*IpAddress::parse("2001:db8::1")), 4);
  EXPECT_EQ(table.find(*IpAddress::parse("198.51.100.1")), std::nullopt);
}

TEST(MapFile, IsUnpackedAndACutDownloadIsRefused) {
  std::string text;
  for (int asn = 2; asn < 5000; ++asn) text += fmt::format("1|{}|-1\n", asn);
  const TempDirectory folder;
  const Path file = folder.path() / "map";
  for (const std::string& packed : {compress<boost::iostreams::bzip2_compressor>(text),
                                    compress<boost::iostreams::gzip_compressor>(text)}) {
    write_file(file, packed);
    EXPECT_EQ(read_map_file(file), text);
    write_file(file, packed.substr(0, packed.size() - 20));
    EXPECT_THAT([&] { read_map_file(file); }, ThrowsMessage<InputError>(HasSubstr("cut short")));
  }
}

TEST(Graph, BreaksProviderCyclesAndPutsProvidersFirst) {
  const Graph graph({{3, 4}, {1, 2}, {2, 3}, {3, 1}, {4, 3, true}});
  std::vector<bool> placed(graph.size());
  size_t links = 0;
  for (const std::uint32_t index : graph.providers_first()) {
    for (const std::uint32_t provider : graph[index].providers) EXPECT_TRUE(placed[provider]);
    placed[index] = true;
    links += graph[index].providers.size() + graph[index].peers.size();
  }
  EXPECT_THAT(placed, testing::Each(true));
  EXPECT_EQ(links, 3);
}

}  // namespace
}  // namespace seawall::asmap

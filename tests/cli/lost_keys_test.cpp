#include "cli/lost_keys.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"

namespace seawall::cli {
namespace {

const http::Json kLost = http::Json::parse(R"([
  {"id": "a1", "key": "order 1"}, {"id": "b2", "key": "k-2"}, {"id": "c3"},
  {"id": "d4", "key": "shared"}, {"id": "e5", "key": "shared"}])");

TEST(LostKeys, AreFoundInFilesAsPeopleSaveThem) {
  for (const std::string_view text :
       {"order 1\nk-2\nc3\n", "\ufefforder 1\r\n\r\n  k-2  \r\nC3",
        "Charges\nkey,amount\n\"order 1\",5\nk-2,6\nc3,7\n", "\"order 1\";5\rk-2\t6\rc3;7\r",
        "ID  TIME\na1  noon\nb2  noon\nc3\n"}) {
    EXPECT_THAT(pick_lost_keys(text, kLost).ids, testing::ElementsAre("a1", "b2", "c3")) << text;
  }
}

TEST(LostKeys, AreNeverGuessed) {
  EXPECT_EQ(pick_lost_keys("K-2\n5,k-2\n", kLost).other_lines, 2);
  EXPECT_THROW(pick_lost_keys("k-2\nshared\n", kLost), InputError);
  EXPECT_THROW(pick_lost_keys(std::string_view("k\0-\0002\0", 6), kLost), InputError);
}

}  // namespace
}  // namespace seawall::cli

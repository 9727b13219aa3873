#include "bench/pick_parts.hpp"

#include <gmock/gmock.h>

namespace seawall::bench {
namespace {

using testing::ElementsAre;

TEST(PickParts, KeepsTheirOrderAndRefusesAnUnknownName) {
  const std::vector<std::pair<std::string, int>> parts{{"small", 1}, {"large", 2}, {"huge", 3}};
  EXPECT_THAT(pick_parts(parts, {}), ElementsAre(1, 2, 3));
  EXPECT_THAT(pick_parts(parts, {"huge", "small"}), ElementsAre(1, 3));
  EXPECT_THROW(pick_parts(parts, {"small", "lagre"}), InputError);
}

}  // namespace
}  // namespace seawall::bench

#include "ledger/keys/earlier_runs.hpp"

#include <gmock/gmock.h>

namespace seawall::ledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(EarlierRuns, AreKnownOnlyInTheSameFolderAtTheSameAddress) {
  const TempDirectory folder;
  const TempDirectory copy;
  EXPECT_THAT(follow_earlier_runs(folder.path(), "10.0.0.1", 1), IsEmpty());
  EXPECT_THAT(follow_earlier_runs(folder.path(), "10.0.0.1", 2), ElementsAre(1));
  EXPECT_THAT(follow_earlier_runs(folder.path(), "10.0.0.1", 3), ElementsAre(1, 2));
  std::filesystem::copy(folder.path(), copy.path());
  EXPECT_THAT(follow_earlier_runs(copy.path(), "10.0.0.1", 4), IsEmpty());
  EXPECT_THAT(follow_earlier_runs(folder.path(), "10.0.0.2", 5), IsEmpty());
}

}  // namespace
}  // namespace seawall::ledger

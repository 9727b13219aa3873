#include "tests/support/open_bug.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

namespace seawall::test {
namespace {

using testing::ElementsAre;
using Part = testing::TestPartResult;

/// What a test reports that has these values, with a target of 1 and a bound of 2.
std::vector<Part::Type> outcome_of(const std::vector<double>& values) {
  testing::TestPartResultArray parts;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&parts);
    OpenBug bug("cause");
    for (const double value : values) bug.expect_at_most("value", value, 1, 2);
  }
  std::vector<Part::Type> types(parts.size());
  for (int i = 0; i < parts.size(); ++i) types[i] = parts.GetTestPartResult(i).type();
  return types;
}

TEST(OpenBugs, AreExcusedOnlyWithinABound) {
  EXPECT_THAT(outcome_of({1}), ElementsAre());
  EXPECT_THAT(outcome_of({2, 1}), ElementsAre(Part::kSkip));
  EXPECT_THAT(outcome_of({2, 2.1}), testing::Contains(Part::kNonFatalFailure));
  EXPECT_THAT(outcome_of({}), ElementsAre(Part::kNonFatalFailure));
}

}  // namespace
}  // namespace seawall::test

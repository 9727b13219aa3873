#include <gmock/gmock.h>

#include "rules/patterns.hpp"

namespace seawall::rules {
namespace {

using testing::UnorderedElementsAre;

TEST(PathReadings, AUsualPathHasOne) {
  EXPECT_THAT(readings_of_path("/V1//%74okens;a?b=//c#d"), UnorderedElementsAre("/v1/tokens/"));
  for (const char* root : {"/", "//", "/?a"}) EXPECT_THAT(readings_of_path(root), UnorderedElementsAre("/"));
}

TEST(PathReadings, AHostAFragmentAndAnEscapedParameterEachAddOne) {
  EXPECT_THAT(readings_of_path("/\\/x/a"), UnorderedElementsAre("/x/a/", "/a/"));
  EXPECT_THAT(readings_of_path("//x"), UnorderedElementsAre("/x/", "/"));
  EXPECT_THAT(readings_of_path("/a#/b"), UnorderedElementsAre("/a/", "/a#/b/"));
  EXPECT_THAT(readings_of_path("/a%3Bx%2Fb"), UnorderedElementsAre("/a;x/b/", "/a/b/"));
}

TEST(PathReadings, ThereAreNoneIfAnyClimbs) {
  for (const char* target : {"/a/../b", "/a#/../b", "/a/..%3b/b", "/a;%2f../b"})
    EXPECT_THAT(readings_of_path(target), testing::IsEmpty()) << target;
}

}  // namespace
}  // namespace seawall::rules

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

TEST(PathReadings, ASpaceOfLatin1AtTheEndAddsOne) {
  EXPECT_THAT(readings_of_path("/a\x85\xa0"), UnorderedElementsAre("/a/", "/a\x85\xa0/"));
  EXPECT_THAT(readings_of_path("/caf\xc3\xa9"), UnorderedElementsAre("/caf\xc3\xa9/"));
}

TEST(PathReadings, ThereAreNoneWithAControlCharacter) {
  for (const char* target : {"/a%0A", "/a%00.png", "/a%09b"})
    EXPECT_THAT(readings_of_path(target), testing::IsEmpty()) << target;
  EXPECT_THAT(readings_of_path("/a?b=%0A"), UnorderedElementsAre("/a/"));
}

TEST(PathReadings, ThereAreNoneIfAnyClimbs) {
  for (const char* target : {"/a/../b", "/a#/../b", "/a/..%3b/b", "/a;%2f../b"})
    EXPECT_THAT(readings_of_path(target), testing::IsEmpty()) << target;
}

}  // namespace
}  // namespace seawall::rules

#include "controller/verdict.hpp"

#include <gmock/gmock.h>

namespace seawall::controller {
namespace {

using http::Json;
using testing::ElementsAre;
using testing::IsEmpty;

/// Of a sound mesh with one field changed.
Verdict verdict_with(const char* pointer, const Json& value) {
  Json mesh = Json::parse(R"({
    "sites": [{"name": "s1", "up": true, "lacks": [], "bgp": {"sessions": [{"exporting": true, "lacks": null}]}}],
    "origins": [{"gateways": [{"name": "a1", "up": true, "lacks": [], "flows": {"bearable": 1}}]}],
    "controllers": [{"name": "c1", "up": true, "lacks": [], "store": {"leads": true}}]})");
  mesh[Json::json_pointer(pointer)] = value;
  return judge_mesh(mesh);
}

TEST(MeshVerdict, AnAttackIsNoObstacle) {
  const Verdict verdict = verdict_with("/traffic/troubles/0", "SYN flood");
  EXPECT_THAT(verdict.troubles, ElementsAre("SYN flood"));
  EXPECT_THAT(verdict.obstacles, IsEmpty());
}

TEST(MeshVerdict, HandshakesThatAllFailAreAnObstacle) {
  EXPECT_THAT(verdict_with("/traffic/fails_every_handshake", true).obstacles,
              ElementsAre("no client gets past the TLS handshake"));
}

TEST(MeshVerdict, AnOldReportIsNoEvidenceOfARoute) {
  EXPECT_THAT(verdict_with("/sites/0/report_age_s", 6).obstacles,
              ElementsAre("s1 has not reported lately", "no site announces"));
}

TEST(MeshVerdict, EachFamilyNeedsARoute) {
  EXPECT_THAT(verdict_with("/sites/0/bgp/sessions/0/lacks", "IPv6").troubles,
              ElementsAre("no site announces IPv6"));
  EXPECT_THAT(verdict_with("/sites/0/bgp/sessions/1", {{"exporting", true}, {"lacks", "IPv6"}}).troubles,
              IsEmpty());
}

TEST(MeshVerdict, AMalformedSectionCountsAsMissing) {
  EXPECT_THAT(verdict_with("/controllers/0/store", "leads").troubles, ElementsAre("no controller leads"));
  EXPECT_THAT(verdict_with("/sites/0/bgp/sessions", 7).troubles, ElementsAre("no site announces"));
}

}  // namespace
}  // namespace seawall::controller

#include "identity/former_names.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "tests/support/paths.hpp"

namespace seawall::identity {
namespace {

/// The example, with a second service beside the default one.
config::MeshConfig with(const std::string& name, const std::string& host, const std::string& server) {
  const std::string text =
      absl::StrReplaceAll(read_file(test::source_path("examples/mesh.toml")),
                          {{"{ payments", "{ " + name + " = '" + server + ":80', payments"}});
  return config::parse_mesh_config(text + "[[service]]\nname = '" + name + "'\nhosts = ['" + host +
                                       "']\naddress = '203.0.113.1'\ncertificate = 'c'\nkey = 'k'\n",
                                   "mesh.toml");
}

TEST(FormerNames, PassToTheServiceThatTakesOverTheHostsOrTheServers) {
  const config::MeshConfig earlier = with("shop", "a.example", "10.0.0.41");
  const FormerNames names = {{"shop", {"stall"}}};
  const FormerNames renamed = {{"store", {"stall", "shop"}}};
  EXPECT_EQ(follow_renames(names, earlier, earlier), names);
  EXPECT_EQ(follow_renames(names, earlier, with("store", "a.example", "10.0.0.42")), renamed);
  EXPECT_EQ(follow_renames(names, earlier, with("store", "b.example", "10.0.0.41")), renamed);
  EXPECT_EQ(follow_renames(names, earlier, with("store", "b.example", "10.0.0.42")), names);
  EXPECT_EQ(follow_renames(names, earlier, with("stall", "a.example", "10.0.0.41")),
            (FormerNames{{"stall", {"shop"}}}));
}

TEST(FormerNames, EndWhenAnotherServiceTakesThem) {
  EXPECT_EQ(follow_renames({{"payments", {"store"}}}, with("shop", "a.example", "10.0.0.41"),
                           with("store", "b.example", "10.0.0.42")),
            FormerNames());
}

TEST(FormerNames, OutlastDraftsThatLackTheirService) {
  const config::MeshConfig right = with("shop", "a.example", "10.0.0.41");
  const auto after_drafts_with = [&](const std::string& other) {
    const config::MeshConfig draft = with(other, "b.example", "10.0.0.42");
    const FormerNames first = follow_renames({{"shop", {"booth", "stall"}}}, right, draft);
    return follow_renames(follow_renames(first, draft, draft), draft, right);
  };
  EXPECT_EQ(after_drafts_with("store"), (FormerNames{{"shop", {"booth", "stall"}}}));
  EXPECT_EQ(after_drafts_with("stall"), (FormerNames{{"shop", {"booth"}}}));
}

}  // namespace
}  // namespace seawall::identity

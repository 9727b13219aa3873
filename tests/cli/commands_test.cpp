// What the commands tell an operator who mistypes, lacks a privilege, or has no leader to turn to.
#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/prctl.h>

#include "base/process.hpp"
#include "http/api.hpp"
#include "tests/support/loopback_mesh.hpp"

namespace seawall::cli {
namespace {

using testing::HasSubstr;

class Commands : public testing::Test {
 protected:
  Finished as(const std::string& name, std::vector<std::string> arguments) {
    return run({mesh.command(name, std::move(arguments))});
  }

  test::LoopbackMesh mesh{{.controllers = 3}};
};

TEST_F(Commands, NameAMistypedWordAndTheHelpToRead) {
  const Finished finished = as("admin", {"rules", "ad", "192.0.2.1"});
  EXPECT_EQ(finished.exit_code, 2);
  EXPECT_THAT(finished.output, HasSubstr("\"ad\"; see `seawall rules --help`"));
}

TEST_F(Commands, ReportMisuseAsJsonWhenAskedTo) {
  const Finished finished = as("admin", {"status", "--wait", "soon", "--json"});
  EXPECT_EQ(finished.exit_code, 2);
  EXPECT_THAT(http::Json::parse(finished.output).at("error").get<std::string>(), HasSubstr("--wait"));
}

TEST_F(Commands, RefuseFilesThatNestWithoutEnd) {
  constexpr size_t kDepth = 1'000'000;
  const TempDirectory folder;
  const Path plan = folder.path() / "plan.json";
  const Path description = folder.path() / "mesh.toml";
  write_file(plan, std::string(kDepth, '[') + std::string(kDepth, ']'));
  write_file(description, fmt::format("{} = 1\n", fmt::join(std::string(kDepth, 'a'), ".")));
  for (const Finished& finished : {as("admin", {"steering", "import", plan}),
                                   as("admin", {"init", description, "--out", folder.path() / "out"})}) {
    EXPECT_EQ(finished.exit_code, 2);
    EXPECT_THAT(finished.output, HasSubstr("levels deep"));
  }
}

TEST_F(Commands, CheckNamesThePrivilegesThatItLacks) {
  Command check{mesh.command("site-0", {"check"})};
  check.before_exec = [] {
    for (const int capability : {CAP_BPF, CAP_SYS_ADMIN, CAP_NET_ADMIN}) ::prctl(PR_CAPBSET_DROP, capability);
  };
  const Finished finished = run(check);
  EXPECT_EQ(finished.exit_code, 1);
  EXPECT_THAT(finished.output, HasSubstr("remedy: run as root, or with CAP_BPF"));
}

TEST_F(Commands, AControllerReloadsItselfAndNeedsNoLeaderForThat) {
  const Process controller(Command{mesh.command("controller-1", {"controller"})});
  Finished reload;
  ASSERT_TRUE(test::run_until({}, [&] {
    reload = as("controller-1", {"reload"});
    return reload.output.find("no daemon answers") == std::string::npos;
  }));
  EXPECT_THAT(reload.output, HasSubstr("controller-1 has config"));
  EXPECT_THAT(as("admin", {"status"}).output,
              HasSubstr("controller-1 lacks a store, and waits for controller-0 and controller-2, which may "
                        "hold one; a quorum"));
}

}  // namespace
}  // namespace seawall::cli

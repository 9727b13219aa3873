#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>

#include <map>

#include "base/network_namespace.hpp"
#include "tests/lab_system/lab_fixture.hpp"

namespace seawall::lab {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// A file for each network namespace that the processes are in or hold open.
std::map<Path, Path> namespaces_of(const std::vector<pid_t>& processes) {
  std::map<Path, Path> found;
  std::error_code gone;
  for (const pid_t process : processes) {
    std::vector<Path> links{fmt::format("/proc/{}/ns/net", process)};
    for (const auto& fd : fs::directory_iterator(fmt::format("/proc/{}/fd", process), gone))
      links.push_back(fd);
    for (const Path& link : links) {
      const Path name = fs::read_symlink(link, gone);
      if (name.string().starts_with("net:")) found.try_emplace(name, link);
    }
  }
  return found;
}

std::string host_state() {
  return run_checked(
      {.arguments = {"sh", "-c", "ip -br link; ip -br address; ip route show table all; cat /proc/mounts"}});
}

TEST_F(LabTest, TwoLabsRunSideBySideSealedFromTheHostAndEachOther) {
  // The test's own namespace stands for the host, so that nothing else changes what it compares.
  const NetworkNamespace host = NetworkNamespace::create();
  host.visit([&] {
    const std::string before = host_state();
    up("default");
    up("other");
    EXPECT_EQ(get("default"), "200");
    EXPECT_EQ(get("other"), "200");
    EXPECT_EQ(host_state(), before);
    EXPECT_EQ(lab({"exec", "--", "printf", "%s|", "[a,b]", "", "--lab"}), "[a,b]||--lab|");
    EXPECT_THAT(attempt({"up"}).output, HasSubstr("a lab named default is running"));

    auto namespaces = namespaces_of(processes());
    namespaces.erase(fs::read_symlink("/proc/thread-self/ns/net"));
    EXPECT_GT(namespaces.size(), 30);
    for (const auto& [name, link] : namespaces) {
      const auto devices =
          run_checked({.arguments = {"nsenter", "--net=" + link.string(), "ip", "-j", "-d", "link"}});
      for (const auto& device : nlohmann::json::parse(devices)) {
        if (device["ifname"] != "lo") EXPECT_EQ(device["linkinfo"]["info_kind"], "tun") << device;
      }
    }

    const std::string dashboard =
        "curl -sSf -m 10 -o /dev/null --noproxy '*' " + show()["dashboard"].get<std::string>() + "metrics";
    EXPECT_EQ(run({.arguments = {"sh", "-c", dashboard}}).exit_code, 0);
    EXPECT_THAT(run(script(dashboard)).output, HasSubstr("Failed to connect"));

    lab({"down", "--lab", "other"});
    EXPECT_EQ(get("default"), "200");
    lab({"down"});
    EXPECT_THAT(processes(), testing::IsEmpty());
    EXPECT_TRUE(fs::is_empty(home()));
  });
}

struct Interrupted : LabTest, testing::WithParamInterface<int> {};

TEST_P(Interrupted, ARunLeavesNothingBehind) {
  Command play = command({"run", scenario(), "--set", "duration_s=300", "--out", file("out")});
  play.output = file("output");
  Process running(play);
  ASSERT_TRUE(
      eventually([&] { return read_file(file("output")).find("The mesh is up") != std::string::npos; }));
  EXPECT_GT(processes().size(), 20);

  running.signal(GetParam());
  EXPECT_EQ(running.wait(), 128 + GetParam());
  if (GetParam() == SIGKILL) {
    EXPECT_TRUE(eventually([&] { return processes().empty(); }));
    lab({"down"});
  }
  EXPECT_THAT(processes(), testing::IsEmpty());
  EXPECT_TRUE(fs::is_empty(home()));
}

INSTANTIATE_TEST_SUITE_P(By, Interrupted, testing::Values(SIGINT, SIGKILL),
                         [](const auto& signal) { return ::sigabbrev_np(signal.param); });

TEST_F(LabTest, BadInputExitsWithTwoAndStartsNothing) {
  write_file(file("settings.toml"), "[filter]\n\nflows = 'many'\n");
  const std::vector<std::pair<Words, std::string>> cases{
      {{"run", scenario(), "--out", file("out"), "--scale", "0"}, "--scale must be"},
      {{"run", scenario(), "--out", file("out"), "--set", "sites.cuont=3"}, "cuont"},
      {{"run", scenario(), "--out", file("out"), "--policy", "oracle"}, "`seawall-lab model` only"},
      {{"run", scenario(), "--out", file("out"), "--settings", file("settings.toml")},
       "settings.toml:3: filter.flows"},
      {{"run", scenario(), "--out", file("out"), "--set", "origins.gateways=11"}, "limited to 32 gateways"},
      {{"run", file("absent.toml"), "--out", file("out")}, "absent.toml"},
      {{"node", scenario(), "--out", file("out"), "--machines", "127.0.0.1:7", "--machine", "0", "--start",
        "5"},
       "--start must be"},
      {{"up", "--lab", "../escape"}, "a lab's name"},
      {{"do", "attack"}, "no lab named default is running"}};
  for (const auto& [arguments, message] : cases) {
    const Finished finished = attempt(arguments);
    EXPECT_EQ(finished.exit_code, 2) << message;
    EXPECT_THAT(finished.output, HasSubstr(message));
  }
  EXPECT_FALSE(fs::exists(file("out")));
}

TEST_F(LabTest, SaysThatItNeedsRoot) {
  Command play = command({"up", "--program", "/bin/true"});
  const UniqueFd program(::open(play.arguments.front().c_str(), O_PATH));
  play.arguments.front() = fmt::format("/proc/self/fd/{}", program.get());  // The way to it may be private.
  play.before_exec = [] { (void)::syscall(SYS_setuid, 65534); };
  EXPECT_THAT(run(play).output, HasSubstr("the lab needs root"));
}

}  // namespace
}  // namespace seawall::lab

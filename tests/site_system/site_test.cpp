// The three daemons as an operator runs them, with one client's connection held open through what befalls
// them.
//
//   client, neighbour ── veth ── site ── loopback ── controller, gateway ── application
#include "tests/site_system/running_site.hpp"

namespace seawall::site {
namespace {

TEST_F(RunningSite, HandsOverWithNoRouteChangeAndNoLostConnection) {
  const std::string changes = neighbour.changes();
  for (int restart = 0; restart < 2; ++restart) {
    neighbour.site.visit([&] { run_checked({mesh->command("admin", {"restart", "site-0"})}); });
    EXPECT_TRUE(is_answered());
  }
  EXPECT_EQ(neighbour.changes(), changes);
  EXPECT_EQ(site->poll(), std::nullopt);
}

TEST_F(RunningSite, CarriesOldAndNewConnectionsWhileItsSuccessorStarts) {
  const std::string environment = fmt::format("/proc/{}/environ", site->pid());
  site->signal(SIGUSR2);
  ASSERT_TRUE(
      eventually([&] { return read_file(environment).find("SEAWALL_HANDOVER") != std::string::npos; }));
  site->signal(SIGSTOP);
  EXPECT_TRUE(is_answered());
  EXPECT_TRUE(connect() && is_answered());
  site->signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return is_answered() && !has_standby(); }));
  EXPECT_TRUE(is_answered());
}

TEST_F(RunningSite, ServesOnIfTheNewProgramCannotStart) {
  write_file(mesh->directories("site-0").config / "mesh.toml", "[");
  Finished restart;
  neighbour.site.visit([&] { restart = seawall::run({mesh->command("admin", {"restart", "site-0"})}); });
  EXPECT_NE(restart.exit_code, 0);
  EXPECT_NE(restart.output.find("the old one serves on"), std::string::npos) << restart.output;
  EXPECT_TRUE(neighbour.has_route() && is_answered());
}

TEST_F(RunningSite, IsWithdrawnWhileFrozenOrDeadAndThenCarriesTheSameConnection) {
  site->signal(SIGSTOP);
  EXPECT_TRUE(eventually([&] { return !neighbour.has_route(); }));
  site->signal(SIGCONT);
  EXPECT_TRUE(eventually([&] { return neighbour.has_route(); }));
  EXPECT_TRUE(is_answered());

  site.reset();
  EXPECT_TRUE(eventually([&] { return !neighbour.has_route(); }));
  start(site, "site");
  EXPECT_TRUE(eventually([&] { return neighbour.has_route(); }));
  EXPECT_TRUE(is_answered());
}

TEST_F(RunningSite, WithdrawsButServesOnWhileItStops) {
  neighbour.outside.configure(
      {"route add 203.0.0.0/16 via 198.18.0.2 src 198.51.100.7"});  // a route that is slow to move
  site->signal(SIGTERM);
  EXPECT_TRUE(eventually([&] { return is_answered() && !neighbour.has_route(); }));
  EXPECT_TRUE(is_answered());
  EXPECT_EQ(site->wait(), 0);
}

TEST_F(RunningSite, ResetsTheIdleClientOfADeadGateway) {
  gateway.reset();
  EXPECT_EQ(client->read_to_end(), proxy::Io::failed);
  start(gateway, "gateway");
  EXPECT_TRUE(eventually([&] { return connect() && is_answered(); }));
}

}  // namespace
}  // namespace seawall::site

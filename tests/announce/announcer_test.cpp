// The announcer, its keeper and BIRD, judged by what a second BIRD learns over a real session.
#include "announce/announcer.hpp"

#include <gmock/gmock.h>
#include <netinet/in.h>

#include <boost/asio/io_context.hpp>
#include <sstream>
#include <thread>

#include "announce/bird_config.hpp"
#include "base/error.hpp"
#include "tests/announce/frr.hpp"
#include "tests/support/paths.hpp"

namespace seawall::announce {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kOddName = R"(a"; } protocol kernel { # \)";

class Announcing : public testing::Test {
 protected:
  Announcing() {
    config.asn = 64512;
    config.prefixes = {*Prefix::parse("203.0.113.0/24")};
    config.sites.emplace_back().machines = {
        {{.name = "site", .id = config::node_id("site"), .address = *IpAddress::parse("10.0.0.1")}}};
    config.sites[0].machines[0].neighbours = {{.name = kOddName,
                                               .asn = 64600,
                                               .address = *IpAddress::parse("198.18.0.1"),
                                               .local_address = *IpAddress::parse("198.18.0.2")}};
  }

  void start(const std::string& neighbour_options = "") {
    neighbour.start(neighbour_options);
    start_announcer({});
  }

  void start_announcer(Announcer::Legacy legacy) {
    neighbour.site.visit([&] {
      announcer.emplace(
          loop, config,
          Announcer::Options{config.sites[0].machines[0].id, folder.path(), test::program_path("seawall")},
          std::move(legacy));
    });
  }

  /// The daemon's loop runs meanwhile, unless it is `frozen`.
  bool eventually(const std::function<bool()>& condition, bool frozen = false) {
    for (const Instant limit = Clock::now() + 30s; Clock::now() < limit; std::this_thread::sleep_for(5ms)) {
      if (!frozen) loop.poll();
      if (condition()) return true;
    }
    return false;
  }
  bool sees(std::string_view text) {
    return eventually([&] { return neighbour.routes().find(text) != std::string::npos; });
  }
  bool sees_no_route(bool frozen = false) {
    return eventually([&] { return !neighbour.has_route(); }, frozen);
  }
  void hold() { announcer->hold_until(Clock::now() + 1h); }
  config::BgpSettings& settings() { return config.sites[0].machines[0].neighbours[0].bgp; }

  config::MeshConfig config;
  TempDirectory folder;
  test::Neighbour neighbour;
  Loop loop;
  std::optional<Announcer> announcer;
};

TEST_F(Announcing, FollowsThePlanWhileTheHoldLasts) {
  start();
  ASSERT_TRUE(eventually([&] { return announcer->sessions()[0].established && announcer->withdrawn(); }));
  EXPECT_THAT(neighbour.routes(), Not(HasSubstr("203.0.113.0/24")));

  hold();
  EXPECT_FALSE(announcer->withdrawn());
  EXPECT_TRUE(sees("as_path: 64512\n"));
  announcer->set({{kOddName, {.prepends = 2}}});
  EXPECT_TRUE(sees("as_path: 64512 64512 64512\n"));
  announcer->set({{kOddName, {.announced = false}}});
  EXPECT_TRUE(sees_no_route());
  announcer->set({});
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].exporting; }));
}

TEST_F(Announcing, RefusesANeighbourThatWouldNeverNoticeItsDeath) {
  start("hold time 0;");
  hold();
  const auto is_refused = [&] {
    return announcer->sessions()[0].detail.find("Unacceptable hold time") != std::string::npos;
  };
  ASSERT_TRUE(eventually([&] { return is_refused() || neighbour.has_route(); }));
  EXPECT_FALSE(neighbour.has_route());
}

class AskingForFilters : public Announcing {
 protected:
  AskingForFilters() {
    config.services = {{.endpoint = *Endpoint::parse("203.0.113.1:443")}};
    config.sites[0].capacity_gbps = 1;
    settings().flowspec_rules = 8;
  }

  /// That many known clients, from 240.FIRST.0.0/16 on.
  void ask(std::uint32_t first, std::uint32_t count) {
    UpstreamFilter filter{.drop_junk = true, .rest_bps = 8e8};
    for (std::uint32_t i = first; i < first + count; ++i)
      filter.known_clients.emplace_back(IpAddress::from_v4(0xf000'0000 + (i << 16)), 16);
    announcer->set_filters({{kOddName, filter}});
  }
};

TEST_F(AskingForFilters, FrrReadsBackTheRulesAndTheyLapseWithTheHold) {
  const test::Frr frr(neighbour.outside);
  const auto has_rules = [&](size_t count, bool frozen = false) {
    return eventually([&] { return frr.rules().size() == count; }, frozen);
  };
  start_announcer({});
  hold();
  ask(1, 3);
  ASSERT_TRUE(has_rules(8));
  const auto rule = [](const std::string& text) {
    return "Destination Address 203.0.113.0/24 " + text + " ";
  };
  EXPECT_THAT(frr.rules(),
              testing::UnorderedElementsAre(
                  rule("IP Protocol = 0 , >= 2 , <= 5 , >= 7 , <= 255 FS:rate 0.000000"),
                  rule("IP Protocol = 1 , = 6 Packet Fragment = 2,|= 4 FS:rate 0.000000"),
                  rule("IP Protocol = 1 ICMP Type >= 0 , <= 2 , >= 4 , <= 255 FS:rate 0.000000"),
                  rule("IP Protocol = 1 ICMP Code >= 0 , <= 3 , >= 5 , <= 255 FS:rate 0.000000"),
                  rule("IP Protocol = 6 Destination Port >= 0 , <= 442 , >= 444 , <= 65535 FS:rate 0.000000"),
                  rule("Source Address 240.1.0.0/16 IP Protocol = 6"),
                  rule("Source Address 240.2.0.0/16 IP Protocol = 6"),
                  rule("IP Protocol = 6 FS:rate 100000000.000000")));
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].flow_rules == 8; }));

  announcer->set({{kOddName, {.announced = false}}});
  EXPECT_TRUE(has_rules(4)) << "no policer or rule on ports without a route";
  EXPECT_THAT(frr.rules(), testing::Each(testing::Not(testing::HasSubstr("IP Protocol = 6"))));
  EXPECT_TRUE(eventually([&] { return !announcer->sessions()[0].exporting; }));
  announcer->hold_until(Clock::now() + 100ms);
  EXPECT_TRUE(has_rules(0, true));
}

TEST_F(AskingForFilters, FrrTakesTheRulesForManyPorts) {
  const test::Frr frr(neighbour.outside);
  settings().flowspec_rules = 20;
  for (std::uint16_t port = 1000; port < 1630; port += 10)
    config.services.push_back({.endpoint = {config.services[0].endpoint.address, port}});
  start_announcer({});
  hold();
  ask(1, 2);
  EXPECT_TRUE(eventually([&] { return frr.rules().size() == 11; }));
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].flow_rules == 11; }));
}

TEST_F(AskingForFilters, NeverPassesTheBudgetEvenWhileAFullListIsReplaced) {
  settings().flowspec_rules = 1000;
  start("flow4 { table flows; import all; export none; receive limit 1000 action disable; };");
  hold();
  for (const std::uint32_t first : {2000, 0, 500, 1600}) {
    ask(first, 1100);
    const std::string newest = IpAddress::from_v4(0xf000'0000 + ((first + 993) << 16)).to_string();
    ASSERT_TRUE(eventually(
        [&] { return neighbour.ask("show route table flows all").find(newest) != std::string::npos; }));
  }
  EXPECT_THAT(neighbour.ask("show route table flows all"), HasSubstr("(65535,65282)"));
  EXPECT_THAT(neighbour.ask("show protocols site"), HasSubstr("Established"));
}

TEST_F(AskingForFilters, StillAnnouncesToANeighbourThatTakesNone) {
  start();
  hold();
  ask(1, 2);
  EXPECT_TRUE(sees("203.0.113.0/24"));
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].exporting; }));
  EXPECT_EQ(announcer->sessions()[0].flow_rules, 0);
}

TEST_F(AskingForFilters, FrrReadsBackTheRulesForIpv6) {
  config.prefixes.push_back(*Prefix::parse("2001:db8:ffff::/48"));
  config.services[0].second_address = IpAddress::parse("2001:db8:ffff::1");
  settings().flowspec_rules = 14;
  const test::Frr frr(neighbour.outside);
  start_announcer({});
  hold();
  announcer->set_filters(
      {{kOddName, {true, {*Prefix::parse("240.1.0.0/16"), *Prefix::parse("3fff:1::/32")}, 8e8}}});
  ASSERT_TRUE(eventually([&] { return frr.rules().size() == 7 && frr.rules("ipv6").size() == 7; }))
      << frr.ask("show bgp ipv6 flowspec detail");
  EXPECT_THAT(frr.rules("ipv6"), testing::Each(HasSubstr("2001:db8:ffff::/48")));
  EXPECT_THAT(frr.rules("ipv6"), testing::Contains(HasSubstr("3fff:1::/32")));
  EXPECT_THAT(frr.rules("ipv6"), testing::Contains(HasSubstr("ICMP Type >= 0 , <= 1 , >= 3 , <= 255")));
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].flow_rules == 14; }));
}

class AnnouncingBothFamilies : public Announcing {
 protected:
  static constexpr const char* kIpv6Channel = "ipv6 { import all; export none; };";

  AnnouncingBothFamilies() { config.prefixes.push_back(*Prefix::parse("2001:db8:ffff::/48")); }

  void number_link() {
    neighbour.site.configure({"address add 2001:db8:1::2/64 dev uplink nodad"});
    neighbour.outside.configure({"address add 2001:db8:1::1/64 dev downlink nodad"});
  }
  const Session& session() { return announcer->sessions()[0]; }
  bool has_ipv6_route() { return neighbour.routes().find("2001:db8:ffff::/48") != std::string::npos; }
};

TEST_F(AnnouncingBothFamilies, OneSessionCarriesBothAndBothLapse) {
  number_link();
  start(kIpv6Channel);
  hold();
  ASSERT_TRUE(eventually([&] { return neighbour.has_route() && has_ipv6_route() && session().exporting; }));
  EXPECT_THAT(neighbour.routes(), HasSubstr("next_hop: 2001:db8:1::2"));
  EXPECT_EQ(session().lacking, 0);
  announcer->hold_until({});
  ASSERT_TRUE(eventually([&] { return announcer->withdrawn(); }));
  EXPECT_TRUE(eventually([&] { return !neighbour.has_route() && !has_ipv6_route(); }));
}

TEST_F(AnnouncingBothFamilies, ANeighbourThatTakesOnlyIpv4GetsThat) {
  number_link();
  start();
  hold();
  ASSERT_TRUE(eventually([&] { return neighbour.has_route() && session().exporting; }));
  EXPECT_EQ(session().lacking, kIpv6);
  EXPECT_THAT(session().detail, HasSubstr("takes no IPv6"));
}

TEST_F(AnnouncingBothFamilies, EachHasItsOwnSessionIfTheNeighbourHasTwoAddresses) {
  number_link();
  config::Neighbour& configured = config.sites[0].machines[0].neighbours[0];
  configured.second_address = IpAddress::parse("2001:db8:1::1");
  configured.second_local_address = IpAddress::parse("2001:db8:1::2");
  start(std::string("} protocol bgp second { local as 64600; passive; neighbor 2001:db8:1::2 as 64512; ") +
        kIpv6Channel);
  hold();
  ASSERT_TRUE(
      eventually([&] { return neighbour.has_route() && has_ipv6_route() && session().lacking == 0; }));
  announcer->set({{kOddName, {.announced = false}}});
  EXPECT_TRUE(eventually([&] { return !neighbour.has_route() && !has_ipv6_route(); }));

  announcer->set({});
  EXPECT_THAT(neighbour.ask("disable site"), HasSubstr("disabled"));
  EXPECT_TRUE(
      eventually([&] { return has_ipv6_route() && session().lacking == kIpv4 && session().exporting; }));
}

TEST_F(Announcing, LapsesWithoutAnyHelpFromTheDaemon) {
  start();
  hold();
  ASSERT_TRUE(sees("203.0.113.0/24"));
  announcer->hold_until(Clock::now() + 300ms);
  EXPECT_TRUE(sees_no_route(true));
  EXPECT_THAT(neighbour.ask("show protocols site"), HasSubstr("Established"));
  EXPECT_TRUE(eventually([&] { return announcer->withdrawn(); }));

  hold();
  ASSERT_TRUE(sees("203.0.113.0/24"));
  announcer.reset();
  EXPECT_TRUE(sees_no_route(true));
}

TEST_F(Announcing, EndsIfTheKeeperFreezesWithTheDaemon) {
  start();
  hold();
  ASSERT_TRUE(sees("203.0.113.0/24"));
  std::istringstream children(read_file("/proc/thread-self/children"));
  for (pid_t child = 0; children >> child;) {
    if (read_file(fmt::format("/proc/{}/cmdline", child)).find("keep-bgp") != std::string::npos)
      ::kill(child, SIGSTOP);
  }
  EXPECT_TRUE(sees_no_route(true));
  neighbour.site.visit([&] { EXPECT_TRUE(sees("203.0.113.0/24")) << "the daemon starts another"; });
}

TEST_F(Announcing, StandsUnchangedThroughAHandover) {
  start();
  announcer->set({{kOddName, {.prepends = 1}}});
  hold();
  ASSERT_TRUE(sees("as_path: 64512 64512\n"));
  const std::string before = neighbour.changes();

  start_announcer(announcer->hand_over(1min));
  EXPECT_TRUE(eventually([limit = Clock::now() + 300ms] { return Clock::now() > limit; }));
  hold();
  EXPECT_TRUE(eventually([&] { return announcer->sessions()[0].exporting; }));
  EXPECT_EQ(neighbour.changes(), before);
}

TEST_F(Announcing, EndsAPredecessorsHoldIfTheSuccessorCannotServe) {
  start();
  hold();
  ASSERT_TRUE(sees("203.0.113.0/24"));
  start_announcer(announcer->hand_over(1h));
  announcer->hold_until({});
  EXPECT_TRUE(sees_no_route());
}

TEST_F(Announcing, AReloadForgetsNoSession) {
  start();
  hold();
  ASSERT_TRUE(eventually([&] { return announcer->sessions()[0].established; }));
  announcer->reconfigure();
  EXPECT_TRUE(announcer->sessions()[0].established);
}

TEST_F(Announcing, KeepsToTheNeighboursProfile) {
  write_file(folder.path() / "password", "s3cret; {word}\r\n");
  settings() = {.password_file = folder.path() / "password",
                .ttl_security = true,
                .bfd = true,
                .graceful_shutdown_s = 30,
                .communities = {{64600, 80}, {64600, 1, 70000}},
                .prepend_communities = {{64600, 101}, {64600, 102}}};
  start(R"(password "s3cret; {word}"; ttl security on; bfd on;)");
  hold();
  announcer->set({{kOddName, {.prepends = 3}}});
  ASSERT_TRUE(sees("community: (64600,80) (64600,102)"));
  EXPECT_THAT(neighbour.routes(),
              testing::AllOf(HasSubstr("as_path: 64512\n"), HasSubstr("(64600, 1, 70000)")));
  EXPECT_TRUE(
      eventually([&] { return neighbour.ask("show bfd sessions").find(" Up ") != std::string::npos; }));

  announcer->leave();
  EXPECT_TRUE(sees("(65535,0)"));
  announcer->hold_until(Clock::now());
  EXPECT_TRUE(sees_no_route());
}

TEST_F(Announcing, TriesAgainIfItsPortWasTaken) {
  UniqueFd squatter = neighbour.site.open_socket(SOCK_STREAM);
  const sockaddr_in bgp_port = {.sin_family = AF_INET, .sin_port = htons(179)};
  ASSERT_EQ(::bind(squatter.get(), reinterpret_cast<const sockaddr*>(&bgp_port), sizeof bgp_port), 0);
  start();
  hold();
  ASSERT_TRUE(eventually([&] { return announcer->sessions()[0].detail.starts_with("Error"); }));
  squatter.reset();
  EXPECT_TRUE(sees("203.0.113.0/24"));
}

TEST_F(Announcing, RefusesAPasswordThatWouldBeReadAsSyntax) {
  write_file(folder.path() / "password", R"(x"; export all; #)");
  settings().password_file = folder.path() / "password";
  EXPECT_THROW(check_passwords(config.sites[0].machines[0]), InputError);
}

}  // namespace
}  // namespace seawall::announce

// Neighbours that are not simply the IPv4 router at the other end of the wire.
#include <gmock/gmock.h>

#include "tests/site_system/running_site.hpp"

namespace seawall::site {
namespace {

using testing::HasSubstr;

class Neighbours : public RunningSite {
 protected:
  void SetUp() override {}

  void move_to_third(const std::string& device) {
    neighbour.outside.configure(
        {fmt::format("link set {} netns /proc/{}/fd/{}", device, ::getpid(), third.fd())});
  }

  /// Leaves the link without IPv4.
  void start_over_ipv6(const std::string& channel_options) {
    neighbour.site.configure(
        {"address flush dev uplink scope global", "address add 2001:db8::2/64 dev uplink nodad"});
    neighbour.outside.configure({"address add 2001:db8::1/64 dev downlink nodad"});
    neighbour.start_in(neighbour.outside,
                       "neighbor 2001:db8::2 as 64512; ipv6 { import all; export none; };"
                       "ipv4 { import all; export none; " +
                           channel_options + " };");
    start_mesh({{"198.18.0.1", "2001:db8::1"}, {"198.18.0.2", "2001:db8::2"}});
  }

  NetworkNamespace third = NetworkNamespace::create();
};

//   site ── exchange ─┬─ route server, which forwards nothing
//                     └─ member, with the client
TEST_F(Neighbours, ARouteServersMembersGetTheirReplies) {
  neighbour.outside.set("ipv4/ip_forward", "0");
  neighbour.outside.configure({"link add member link downlink type macvlan mode bridge"});
  move_to_third("member");
  third.configure({"address add 198.18.0.7/24 dev member", "address add 198.51.100.8/32 dev lo",
                   "link set member up", "route add 203.0.113.0/24 via 198.18.0.2 src 198.51.100.8"});
  clients_host = &third;
  neighbour.start("rs client;");
  start_mesh();
  ASSERT_TRUE(is_served());

  const std::string body(20'000, 'x');
  const auto answer = client->ask("POST /pay HTTP/1.1\r\nHost: shop\r\nContent-Length: 20000\r\n\r\n" + body);
  EXPECT_TRUE(answer && answer->head.status == 200);

  gateway.reset();
  EXPECT_EQ(client->read_to_end(), proxy::Io::failed) << "a reset finds its way too";
}

TEST_F(Neighbours, AnIpv6SessionCarriesTheIpv4Prefixes) {
  start_over_ipv6("extended next hop on;");
  EXPECT_TRUE(is_served());
}

TEST_F(Neighbours, AnIpv6SessionThatCanCarryNothingIsNotReady) {
  start_over_ipv6("");
  const auto status = [&] {
    Finished finished;
    neighbour.site.visit([&] { finished = seawall::run({mesh->command("admin", {"--json", "status"})}); });
    return finished.output;
  };
  ASSERT_TRUE(eventually([&] { return status().find("no IPv4 next hop") != std::string::npos; })) << status();
  EXPECT_THAT(status(), HasSubstr("a BGP session"));
}

//   site ── router, with the client ── speaker
TEST_F(Neighbours, ASpeakerMayBeARouterAwayAndKnowUsByAnotherNumber) {
  neighbour.outside.set("ipv4/ip_forward", "1");
  neighbour.outside.configure({"link add near type veth peer name far"});
  move_to_third("far");
  neighbour.outside.configure({"address add 198.18.9.1/24 dev near", "link set near up",
                               "route add 203.0.113.0/24 via 198.18.0.2 src 198.51.100.7"});
  third.configure(
      {"address add 198.18.9.9/24 dev far", "link set far up", "route add default via 198.18.9.1"});
  neighbour.site.configure({"route add 198.18.9.9 via 198.18.0.1"});
  neighbour.start_in(third, "neighbor 198.18.0.2 as 65010; multihop 2; ipv4 { import all; export none; };");
  start_mesh({{"address = '198.18.0.1'", "address = '198.18.9.9'\nmultihop = 2\nlocal_asn = 65010"}});
  ASSERT_TRUE(is_served());

  neighbour.site.visit(
      [&] { run_checked({mesh->command("admin", {"steering", "pin", "prepend-1", "site-0"})}); });
  EXPECT_TRUE(
      eventually([&] { return neighbour.routes().find("as_path: 65010 65010\n") != std::string::npos; }));
}

}  // namespace
}  // namespace seawall::site

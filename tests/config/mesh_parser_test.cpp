#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "config/mesh_config.hpp"
#include "tests/support/paths.hpp"

namespace seawall::config {
namespace {

std::string example(const std::string& from = "", const std::string& to = "") {
  return absl::StrReplaceAll(read_file(test::source_path("examples/mesh.toml")), {{from, to}});
}

TEST(MeshParser, ReadsTheExampleAndFillsInDefaults) {
  const MeshConfig mesh = parse_mesh_config(example(), "mesh.toml");
  ASSERT_EQ(mesh.sites.size(), 2);
  EXPECT_EQ(mesh.sites[1].neighbours.at(0).capacity_gbps, 10);
  EXPECT_NEAR(mesh.sites[1].capacity_mpps, 14.88, 0.01);
  EXPECT_EQ(mesh.find_gateway(node_id("dub-1"))->location, mesh.origins.at(0).location);
  EXPECT_EQ(mesh.users.at(0).role, Role::writer);
}

TEST(MeshParser, ANeighbourMayHaveASessionInEachFamily) {
  const std::string text =
      absl::StrReplaceAll(example(), {{R"("198.18.1.1")", R"(["2001:db8::1", "198.18.1.1"])"},
                                      {R"("198.18.1.2")", R"(["198.18.1.2", "2001:db8::2"])"}});
  const auto sessions = parse_mesh_config(text, "mesh.toml").sites[0].machines[0].neighbours[0].sessions();
  ASSERT_EQ(sessions.size(), 2);
  EXPECT_EQ(sessions[0].address.to_string(), "198.18.1.1");
  EXPECT_EQ(sessions[1].address.to_string(), "2001:db8::1");
  EXPECT_EQ(sessions[1].local_address.to_string(), "2001:db8::2");
}

TEST(MeshParser, ReadsAFileSavedOnWindows) {
  EXPECT_EQ(parse_mesh_config("\xef\xbb\xbf" + example("\n", "\r\n"), "mesh.toml").members().size(), 5);
}

TEST(MeshParser, NamesTheLineAndTheCause) {
  struct Case {
    const char* from;
    const char* to;
    const char* message;
  };
  for (const auto& [from, to, message] : std::initializer_list<Case>{
           {"port =", "prot =", "mesh.toml:9: service.prot is not a known key; did you mean port?"},
           {"asn = 64512", "asn = 64512\nattacks.webhook = 'file:///a'", "attacks.webhook must be an http"},
           {"asn = 64512", "asn = 64512\nattacks.webhook = 'https://a b'", "attacks.webhook must be an http"},
           {"asn = 64512", "ASN = 64512", "mesh.toml:3: ASN is not a known key; did you mean asn?"},
           {"203.0.113.1\"", "192.0.2.1\"",
            "mesh.toml:8: service.address must lie within one of the prefixes"},
           {"203.0.113.0/24", "0.0.0.0/0", "mesh.toml:4: prefixes must be /8 or longer"},
           {"\"fra\"", "\"ams\"", "mesh.toml:27: site.name \"ams\" clashes"},
           {"\"fra\"", "\"../fra\"", "mesh.toml:27: site.name must be 1 to 40 letters"},
           {"20000", "\"20,000\"", "mesh.toml:42: origin.cap_rps must be a number"},
           {"10.0.0.31", "10.0.0.21", "controller.address belongs to another gateway or controller"},
           {"10.0.0.31", "010.0.0.31", "controller.address must be an address"},
           {"asn = 64600", "asn = 64512", "site.neighbour.asn must not be the mesh's own"},
           {"asn = 64600", "asn = 64600\nlocal_asn = 64600", "site.neighbour.asn must not be the mesh's own"},
           {"asn = 64600", "asn = 64600\nmultihop = 0", "site.neighbour.multihop must be"},
           {"198.18.1.1", "fe80::1", "site.neighbour.address must not lie in fe80::/10"},
           {"198.18.1.2", "::", "site.neighbour.local_address must not lie in ::/128"},
           {"198.18.1.2", "2001:db8::2", "site.neighbour.local_address must be of the same family"},
           {R"("198.18.1.1")", R"(["198.18.1.1", "2001:db8::1"])",
            "local_address must be of the same family"},
           {R"("198.18.1.1")", R"(["198.18.1.1", "198.18.1.3"])", "an IPv6 one, or one of each"},
           {"{ payments", "{ billing", "origin.applications needs the key payments"},
           {"key = ", "# ", "service needs the key key"}}) {
    const std::string text = example(from, to);
    EXPECT_THAT([&] { parse_mesh_config(text, "mesh.toml"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
  }
}

TEST(MeshParser, RefusesASessionWithinThePrefixesExceptInARecord) {
  for (const std::string prefix : {"198.18.1.0/24", "2001:db8::/48"}) {
    const std::string text =
        absl::StrReplaceAll(example(), {{"prefixes = [", "prefixes = ['" + prefix + "', "},
                                        {R"("198.18.1.1")", R"(["198.18.1.1", "2001:db8::1"])"},
                                        {R"("198.18.1.2")", R"(["198.18.1.2", "2001:db8::2"])"}});
    EXPECT_THAT([&] { parse_mesh_config(text, "mesh.toml"); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr("local_address must lie outside")));
    EXPECT_EQ(parse_recorded_mesh(text, "mesh.toml").prefixes.size(), 2);
  }
}

/// Adds a site whose two machines share a LAN with their router.
MeshConfig with_two_machines(const std::string& from = "", const std::string& to = "") {
  const std::string site = R"(
[[site]]
name = "mad"
capacity_gbps = 30
neighbour = [{ name = "edge", asn = 64601, address = "198.18.9.1", interface = "eth1" }]
[[site.machine]]
name = "mad-1"
address = "10.0.0.51"
sessions.edge.local_address = "198.18.9.11"
[[site.machine]]
name = "mad-2"
address = "10.0.0.52"
sessions.edge = { local_address = "198.18.9.12", interface = "eth2" }
)";
  return parse_mesh_config(example() + absl::StrReplaceAll(site, {{from, to}}), "mesh.toml");
}

TEST(MeshParser, MachinesTakeFromTheirSiteWhatTheyDoNotSay) {
  const MeshConfig mesh = with_two_machines();
  EXPECT_EQ(mesh.find_member(node_id("mad")), nullptr);
  const Neighbour& first = mesh.find_machine(node_id("mad-1"))->neighbours.at(0);
  const Neighbour& second = mesh.find_machine(node_id("mad-2"))->neighbours.at(0);
  EXPECT_EQ(first.interface, "eth1");
  EXPECT_EQ(second.interface, "eth2");
  EXPECT_EQ(second.address.to_string(), "198.18.9.1");
  EXPECT_EQ(second.local_address.to_string(), "198.18.9.12");
}

TEST(MeshParser, ASiteHasTheLesserOfItsLinksAndItsMachinesCapacity) {
  const auto site_with = [](const std::string& keys) {
    return with_two_machines("= 30", "= 30\n" + keys).sites.back();
  };
  EXPECT_EQ(site_with("").gbps_with(1), 15);
  EXPECT_EQ(site_with("capacity_mpps = 8").mpps_with(1), 4);
  EXPECT_EQ(site_with("machine_gbps = 25").gbps_with(1), 25);
  EXPECT_EQ(site_with("machine_gbps = 25").capacity_gbps, 30);
  EXPECT_EQ(site_with("machine_gbps = 10").capacity_gbps, 20);
  EXPECT_EQ(site_with("machine_mpps = 3").capacity_mpps, 6);
}

TEST(MeshParser, ASiteOfOneMachineKeepsItWhenAnotherIsAdded) {
  const MeshConfig mesh = parse_mesh_config(example("[[origin]]", R"([[site.machine]]
name = "fra-2"
address = "10.0.0.13"
sessions.transit.local_address = "198.18.2.3"
[[origin]])"),
                                            "mesh.toml");
  EXPECT_EQ(mesh.find_machine(node_id("fra"))->neighbours.at(0).local_address.to_string(), "198.18.2.2");
  EXPECT_EQ(mesh.find_machine(node_id("fra-2"))->site, "fra");
  EXPECT_EQ(mesh.find_machine(node_id("fra-2"))->location, mesh.sites[1].location);
}

TEST(MeshParser, RefusesMachinesThatCouldNotWorkTogether) {
  for (const auto& wrong : std::initializer_list<std::array<const char*, 3>>{
           {"9.12", "9.11", "local_address belongs to mad-1 already"},
           {"0.52", "0.51", "site.machine.address belongs to mad-1 already"},
           {"mad-2", "ams", "clashes"},
           {"mad-2", "mad", "clashes"},
           {"sessions.edge.local", "sessions.core.local", "needs the key edge"},
           {"interface = \"eth2\"", "bfd = true", "bfd is not a known key"},
           {"address = \"198.18.9.1\", ", "", "needs the key address"},
           {"asn = 64601", "asn = 64601, local_address = '198.18.9.2'", "differs for each machine"}}) {
    EXPECT_THAT([&] { with_two_machines(wrong[0], wrong[1]); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(wrong[2])));
  }
}

TEST(MeshParser, RefusesMoreGatewaysThanACookieCanName) {
  const auto with_gateways = [](int count) {
    std::string more;
    for (int i = 2; i < count; ++i) {
      more += fmt::format("[[origin.gateway]]\nname = \"more-{0}\"\naddress = \"10.0.1.{0}\"\n", i);
    }
    return parse_mesh_config(
        example("[[origin.gateway]]\nname = \"dub-1", more + "[[origin.gateway]]\nname = \"dub-1"),
        "mesh.toml");
  };
  EXPECT_EQ(with_gateways(32).gateways().size(), 32);
  EXPECT_THAT([&] { with_gateways(33); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("limited to 32 gateways")));
}

}  // namespace
}  // namespace seawall::config

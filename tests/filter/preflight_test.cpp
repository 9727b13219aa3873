// What `seawall check` finds on a site's machine, and that its remedies work.
#include "filter/preflight.hpp"

#include <absl/strings/str_split.h>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "base/process.hpp"
#include "filter/kernel/interface.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

class Preflight : public testing::Test {
 protected:
  Preflight() {
    host.configure(bring_up("up0", "192.0.2.1/24"));
    host.set("ipv4/ip_forward", "0");
    neighbour().local_address = IpAddress::from_v4(example::kHost);
  }

  config::Neighbour& neighbour() { return mesh.sites[0].machines[0].neighbours[0]; }

  std::vector<Finding> problems(bool daemon_is_running = false) {
    std::vector<Finding> found;
    host.visit([&] { found = check_site(mesh, mesh.sites[0].machines[0], daemon_is_running); });
    std::erase_if(found, [](const Finding& finding) { return finding.level == Finding::Level::ok; });
    return found;
  }

  /// There is one problem, and running its remedy leaves none.
  void expect_remedied(const std::string& text) {
    const std::vector<Finding> found = problems();
    ASSERT_THAT(found, ElementsAre(Field(&Finding::text, HasSubstr(text))));
    const std::vector<std::string> choices = absl::StrSplit(found[0].remedy, "or: ");
    host.visit([&] { run_checked({absl::StrSplit(choices.back(), ' ')}); });
    EXPECT_THAT(problems(), IsEmpty());
  }

  NetworkNamespace host = NetworkNamespace::create();
  UniqueFd wire = host.add_device("up0", Framing::ethernet);
  config::MeshConfig mesh = example::mesh();
};

TEST_F(Preflight, FindsASmallMtu) {
  host.configure({"link set up0 mtu 1400"});
  expect_remedied("MTU is 1400");
}

TEST_F(Preflight, FindsAnInterfaceThatIsDown) {
  host.configure({"link set up0 down"});
  expect_remedied("down");
}

TEST_F(Preflight, FindsTheServicesAddressOnTheHost) {
  host.configure({"address add 203.0.113.1/32 dev lo"});
  expect_remedied("could reset clients");
}

TEST_F(Preflight, TakesAnAddressOnAVlanAndFindsTheOffloadThatStripsItsTags) {
  host.configure({"link add v0 type veth peer name v1", "link set v1 up"});
  host.configure(bring_up("v0", "192.0.2.1/32"));
  neighbour().interface = "v0";
  EXPECT_THAT(problems(), IsEmpty());

  // Not every kernel has VLANs, and a macvlan stands on its parent in the same way.
  host.configure({"address flush dev v0", "link add v0.7 link v0 type macvlan"});
  host.configure(bring_up("v0.7", "192.0.2.1/32"));
  expect_remedied("rx-vlan-offload");
}

TEST_F(Preflight, RefusesAnInterfaceOnlyIfTheAddressIsSurelyOnAnotherWire) {
  const TempDirectory tools;
  write_file(tools.path() / "ip", R"sh(#!/bin/sh
device() { echo "{\"ifname\":\"$1\",\"mtu\":1500,\"flags\":[],\"link_type\":\"ether\",$3\"addr_info\":[{\"local\":\"10.0.0.$2\"}]}"; }
kind() { echo "\"linkinfo\":{\"info_kind\":\"$1\"},"; }
echo "[$(device eth0 1), $(device eth1 2 '"master":"br0",'), $(device br0 3 "$(kind bridge)"),
  $(device outer 4 "$(kind vlan)"'"link":"eth0",'), $(device inner 5 "$(kind vlan)"'"link":"outer",'),
  $(device tap0 6 "$(kind tun)"), $(device tunl0 7 "$(kind ipip)"'"link":null,')]"
)sh");
  permissions(tools.path() / "ip", std::filesystem::perms::owner_all);
  const std::string path = std::getenv("PATH");
  ::setenv("PATH", (tools.path().string() + ":" + path).c_str(), 1);
  const auto refused_with = [](const std::string& interface) {
    std::vector<int> hosts;
    for (int host = 1; host <= 8; ++host) {
      try {
        check_interface_of({.local_address = IpAddress::from_v4(0x0a000000 + host), .interface = interface});
      } catch (const InputError&) {
        hosts.push_back(host);
      }
    }
    return hosts;
  };
  EXPECT_THAT(refused_with("eth0"), ElementsAre(2, 3));
  EXPECT_THAT(refused_with("eth1"), ElementsAre(1, 4, 5));
  EXPECT_THAT(refused_with("outer"), ElementsAre(1, 2, 3));
  EXPECT_THAT(refused_with("misspelt"), ElementsAre(1, 2, 3, 4, 5));
  ::setenv("PATH", path.c_str(), 1);
}

TEST_F(Preflight, TakesAnInterfaceWhoseAliasIsNotUtf8) {
  host.visit([] {
    run_checked({{"ip", "link", "set", "up0", "alias", "Z\xfcrich\x1b"}});
    EXPECT_NO_THROW(check_interface_of({.interface = "up0"}));
  });
}

TEST_F(Preflight, TellsALeftoverFilterFromARunningOne) {
  EXPECT_THAT(problems(true), ElementsAre(Field(&Finding::text, HasSubstr("not attached"))));
  Rig rig(Engine::xdp);
  host.visit([&] { Interface("up0").attach(rig.xdp().program()); });
  EXPECT_THAT(problems(true), IsEmpty());
  expect_remedied("left from an earlier run");
}

TEST_F(Preflight, NamesWhatIsMissing) {
  neighbour().local_address = IpAddress::from_v4(example::kHost + 8);
  EXPECT_THAT(problems(), ElementsAre(Field(&Finding::text, HasSubstr("lacks 192.0.2.9"))));
  neighbour().interface = "eth9";
  EXPECT_THAT(problems(), ElementsAre(Field(&Finding::subject, "eth9")));
}

TEST_F(Preflight, WarnsOfADriverWithoutXdp) {
  host.configure({"link add br0 type bridge"});
  neighbour().interface = "br0";
  EXPECT_THAT(problems(), testing::Contains(Field(&Finding::text, HasSubstr("generic mode"))));
}

TEST_F(Preflight, FindsANeighbourThatIsARouterAway) {
  neighbour().address = *IpAddress::parse("198.18.9.9");
  EXPECT_THAT(problems(), ElementsAre(Field(&Finding::text, HasSubstr("no route"))));
  host.configure({"route add 198.18.9.9 via 192.0.2.2"});
  EXPECT_THAT(problems(), ElementsAre(Field(&Finding::remedy, HasSubstr("multihop = 2"))));
}

TEST_F(Preflight, FindsACardThatWouldKeepHeadersFromTheFilter) {
  const TempDirectory tools;
  write_file(tools.path() / "ethtool", R"(#!/bin/sh
case $1 in
  --driver) echo "driver: mlx5_core" ;;
  --show-priv-flags) printf 'Private flags for up0:\nrx_cqe_moder       : on\nrx_striding_rq     : on\n' ;;
esac
)");
  permissions(tools.path() / "ethtool", std::filesystem::perms::owner_all);
  const std::string path = std::getenv("PATH");
  ::setenv("PATH", (tools.path().string() + ":" + path).c_str(), 1);
  EXPECT_THAT(problems(), IsEmpty());
  host.configure({"link set up0 mtu 9000"});
  EXPECT_THAT(problems(), ElementsAre(Field(&Finding::remedy, HasSubstr("rx_striding_rq off"))));
  ::setenv("PATH", path.c_str(), 1);
}

}  // namespace
}  // namespace seawall::filter

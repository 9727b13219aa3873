#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "base/error.hpp"
#include "config/key_scope.hpp"
#include "config/mesh_config.hpp"
#include "tests/support/paths.hpp"

namespace seawall::config {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::string kTls = "certificate = 'c'\nkey = 'k'\n";

/// The example, with a second service on the address of the first.
MeshConfig with_second(const std::string& keys, const std::string& application = "10.0.0.41:80",
                       const std::string& name = "shop") {
  const std::string text =
      absl::StrReplaceAll(read_file(test::source_path("examples/mesh.toml")),
                          {{"{ payments", "{ " + name + " = '" + application + "', payments"}});
  return parse_mesh_config(text + "[[service]]\nname = '" + name + "'\naddress = '203.0.113.1'\n" + keys,
                           "mesh.toml");
}

TEST(Services, NamesAreReadInAnyCase) {
  const MeshConfig mesh =
      with_second(kTls + "hosts = ['Shop.Example.', '*.shop.example']", "Shop.Internal:80");
  EXPECT_THAT(mesh.services.at(1).hosts, testing::ElementsAre("shop.example", "*.shop.example"));
  EXPECT_EQ(std::get<std::string>(mesh.origins.at(0).applications.at("shop").at(0).host), "shop.internal");
  EXPECT_EQ(with_second("port = 22\nprotocol = 'TCP'").services.at(1).protocol, Protocol::tcp);
}

TEST(Services, MayListOnlySoManyHosts) {
  std::string hosts = kTls + "hosts = [";
  for (int number = 0; number < 50'000; ++number) hosts += "'m" + std::to_string(number) + "',\n";
  EXPECT_EQ(with_second(hosts + "]").services.at(1).hosts.size(), 50'000);
  EXPECT_THAT([&] { with_second(hosts + "'more']"); },
              ThrowsMessage<InputError>(HasSubstr("50000 is the most")));
}

TEST(Services, BadCombinationsNameTheCause) {
  const std::string twice =
      kTls + "hosts = 'a.example'\n[[service]]\nname = 'b'\naddress = '203.0.113.1'\nhosts = 'A.example'\n" +
      kTls;
  for (const auto& [keys, message] : std::vector<std::pair<std::string, std::string>>{
           {kTls, "belong to payments too, so one of them needs hosts"},
           {"hosts = 'a.example'", "both need a certificate, or neither"},
           {"protocol = 'tcp'", "needs a port of its own"},
           {"protocol = 'udp'", "protocol must be"},
           {"protocol = 'tcp'\nport = 22\n" + kTls, "certificate cannot be used with protocol"},
           {"protocol = 'tcp'\nport = 22\nhosts = 'a.example'", "hosts cannot be used with protocol"},
           {"protocol = 'tcp'\nport = 22\n[gateway.service.shop]\nhealth_path = '/'",
            "health_path does not apply"},
           {"port = 80\n[gateway.service.shop]\nproxy_protocol = true", "proxy_protocol applies only"},
           {twice, "names a.example, as shop does"},
           {kTls + "hosts = []", "must name a host"},
           {kTls + "hosts = 'https://a.example'", "with no port or path"},
           {kTls + "hosts = 'a.example, b.example'", "must hold ASCII names"},
           {kTls + "hosts = 'a.*.example'", "must hold ASCII names"}}) {
    EXPECT_THAT([&keys = keys] { with_second(keys); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
  for (const char* application :
       {"shop.internal", "10.0.0.256:80", "010.0.0.1:80", "http://shop:80", "shop:0", ":80", ""})
    EXPECT_THAT([&] { with_second("port = 80", application); },
                ThrowsMessage<InputError>(HasSubstr("with a port")));
}

TEST(Services, RemovingANameIsNotRenamingIt) {
  const MeshConfig both = with_second(kTls + "hosts = 'shop.example'");
  check_key_scopes(both, parse_mesh_config(read_file(test::source_path("examples/mesh.toml")), "mesh.toml"));
  check_key_scopes(both, with_second(kTls + "hosts = 'blog.example'", "10.0.0.41:80", "blog"));
  EXPECT_THAT(
      [&] { check_key_scopes(both, with_second(kTls + "hosts = 'shop.example'", "10.0.0.41:80", "store")); },
      ThrowsMessage<InputError>(HasSubstr("former_name")));
}

/// The example with an IPv6 prefix, that `address` for its service, and perhaps a second called shop.
MeshConfig with_address(const std::string& address, const std::string& second = "",
                        const std::string& name = "payments") {
  std::string text = absl::StrReplaceAll(read_file(test::source_path("examples/mesh.toml")),
                                         {{R"(["203.0.113.0/24"])", "['203.0.113.0/24', '2001:db8::/48']"},
                                          {R"("203.0.113.1")", address},
                                          {R"("payments")", "'" + name + "'"},
                                          {"{ payments", "{ " + name}});
  if (second.empty()) return parse_mesh_config(text, "mesh.toml");
  text = absl::StrReplaceAll(text, {{"{ payments", "{ shop = '10.0.0.41:80', payments"}});
  return parse_mesh_config(text + "[[service]]\nname = 'shop'\n" + kTls + second, "mesh.toml");
}

const std::string kBoth = "['2001:db8::1', '203.0.113.1']";

TEST(Services, HaveAnAddressOfEitherFamilyOrOfBoth) {
  const Endpoint v4 = *Endpoint::parse("203.0.113.1:443");
  const Endpoint v6 = *Endpoint::parse("[2001:db8::1]:443");
  EXPECT_THAT(with_address("'2001:db8::1'").endpoints(), testing::ElementsAre(v6));
  const MeshConfig mesh = with_address(kBoth, "hosts = 'shop.example'\naddress = " + kBoth);
  EXPECT_THAT(mesh.endpoints(), testing::ElementsAre(v4, v6));
  EXPECT_EQ(mesh.find_service(v6), mesh.services.data());
  EXPECT_EQ(mesh.find_service({v6.address, 80}), nullptr);

  for (const char* address : {"[]", "['203.0.113.1', '203.0.113.2']", "['2001:db8::1', '2001:db8::2']",
                              "['203.0.113.1', '2001:db8::1', '2001:db8::2']"})
    EXPECT_THAT([&] { with_address(address); }, ThrowsMessage<InputError>(HasSubstr("or one of each")));
  for (const char* address : {"['203.0.113.1', '2001:db8:1::1']", "'::ffff:203.0.113.1'"})
    EXPECT_THAT([&] { with_address(address); }, ThrowsMessage<InputError>(HasSubstr("one of the prefixes")));
  EXPECT_THAT([] { with_address(kBoth, "hosts = 'shop.example'\naddress = '2001:db8::1'"); },
              ThrowsMessage<InputError>(HasSubstr("both need the same addresses")));
}

TEST(Services, KeepOneSetOfKeysForBothFamilies) {
  check_key_scopes(with_address("'203.0.113.1'"), with_address(kBoth));
  EXPECT_THAT([] { check_key_scopes(with_address(kBoth), with_address("'2001:db8::1'", "", "renamed")); },
              ThrowsMessage<InputError>(HasSubstr("former_name")));

  MeshConfig twins = with_address("'203.0.113.1'", "address = '2001:db8::1'");
  check_families_share_keys(twins);
  twins.origins[0].applications["shop"] = twins.origins[0].applications["payments"];
  EXPECT_THAT([&] { check_families_share_keys(twins); },
              ThrowsMessage<InputError>(HasSubstr("charged twice")));
}

}  // namespace
}  // namespace seawall::config

#include "gateway/supervisor/resolver.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::test {
namespace {

using gateway::Resolver;
using testing::ElementsAre;

const IpAddress kFirst = IpAddress::from_v4(0x0a000001);
const IpAddress kSecond = IpAddress::from_v4(0x0a000002);

TEST(Resolver, FollowsANameAndKeepsItsAddressesThroughBadAnswers) {
  const config::Application application{"pay.internal", 80};
  config::MeshConfig mesh{.prefixes = {*Prefix::parse("203.0.113.0/24")}};
  mesh.origins = {
      {.name = "dub", .applications = {{"pay", {application}}}, .gateways = {{{.id = {3}}, "dub"}}}};
  struct NameServer {
    std::atomic<std::uint32_t> address = kFirst.v4();
    std::atomic<int> questions = 0;
  };
  const auto server = std::make_shared<NameServer>();
  Resolver resolver([server](const std::string&) -> std::set<IpAddress> {
    const std::uint32_t address = server->address;
    ++server->questions;
    if (address == 0) throw Error("no answer");
    return {IpAddress::from_v4(address)};
  });
  Instant now{1000s};
  // No look-up begins until the last has been collected, so by the third this address has been.
  const auto answer = [&](std::uint32_t address) {
    server->address = address;
    bool changed = false;
    EXPECT_TRUE(eventually([&, enough = server->questions + 3] {
      changed |= resolver.poll(now += Resolver::kPeriod);
      return server->questions >= enough;
    }));
    return changed;
  };

  resolver.configure(mesh, {3}, now);
  EXPECT_TRUE(resolver.is_starting(application));
  EXPECT_TRUE(answer(kFirst.v4()));
  EXPECT_FALSE(resolver.is_starting(application));
  for (const std::uint32_t address : {kFirst.v4(), 0U, 0xcb007101U}) EXPECT_FALSE(answer(address));
  EXPECT_THAT(resolver.addresses(application), ElementsAre(kFirst));
  EXPECT_TRUE(answer(kSecond.v4()));
  EXPECT_THAT(resolver.addresses(application), ElementsAre(kSecond));
  EXPECT_THAT(resolver.recent(), ElementsAre(kFirst, kSecond));
  EXPECT_TRUE(resolver.poll(now + Resolver::kMemory + 1s));
  EXPECT_THAT(resolver.recent(), ElementsAre(kSecond));
}

}  // namespace
}  // namespace seawall::test

#include "gateway/supervisor/resolver.hpp"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>

#include "base/error.hpp"
#include "gateway/supervisor/server_table.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::test {
namespace {

using gateway::Resolver;
using gateway::ServerTable;
using testing::ElementsAre;

const IpAddress kFirst = IpAddress::from_v4(0x0a000001);
const IpAddress kSecond = IpAddress::from_v4(0x0a000002);

const config::Application kNamed{"pay.internal", 80};

class Names : public testing::Test {
 protected:
  struct NameServer {
    std::mutex mutex;
    std::optional<std::set<IpAddress>> answer;
    std::atomic<int> questions = 0;
  };

  /// No look-up begins until the last has been collected, so by the third this answer has been.
  bool answer(auto& follower, std::optional<std::set<IpAddress>> addresses, int questions = 3) {
    {
      const std::scoped_lock lock(server->mutex);
      server->answer = std::move(addresses);
    }
    bool changed = false;
    EXPECT_TRUE(eventually([&, enough = server->questions + questions] {
      changed |= follower.poll(now += Resolver::kPeriod);
      return server->questions >= enough;
    }));
    return changed;
  }

  config::MeshConfig mesh{
      .prefixes = {Prefix::parse("203.0.113.0/24").value()},
      .origins = {{.name = "dub", .applications = {{"pay", {kNamed}}}, .gateways = {{{.id = {3}}, "dub"}}}}};
  std::shared_ptr<NameServer> server = std::make_shared<NameServer>();
  Resolver::LookUp look_up = [server = server](const std::string&, const std::set<IpAddress>&) {
    const std::scoped_lock lock(server->mutex);
    ++server->questions;
    if (!server->answer) throw Error("no answer");
    return *server->answer;
  };
  Instant now = Clock::now();
  Loop loop;
};

TEST_F(Names, FollowsANameAndKeepsItsAddressesThroughBadAnswers) {
  Resolver resolver(look_up);
  resolver.configure(mesh, {3}, now);
  EXPECT_TRUE(resolver.is_starting(kNamed));
  EXPECT_TRUE(answer(resolver, std::set{kFirst}));
  EXPECT_FALSE(resolver.is_starting(kNamed));
  EXPECT_FALSE(answer(resolver, std::set{kFirst}));
  EXPECT_FALSE(answer(resolver, std::nullopt, 10));
  EXPECT_THAT(resolver.addresses(kNamed), ElementsAre(kFirst));
  EXPECT_TRUE(answer(resolver, std::set{kSecond}));
  EXPECT_THAT(resolver.addresses(kNamed), ElementsAre(kSecond));
}

TEST_F(Names, KeepTheirServersIfBrieflyDeniedOrMovedIntoTheMesh) {
  Resolver resolver(look_up);
  resolver.configure(mesh, {3}, now);
  for (const auto& bad : {std::set<IpAddress>(), std::set{IpAddress::parse("203.0.113.1").value()}}) {
    answer(resolver, std::set{kFirst});
    {
      const std::scoped_lock lock(server->mutex);
      server->answer = bad;
    }
    for (int period = 0; period < 3; ++period, now += Resolver::kPeriod) {
      EXPECT_TRUE(eventually([&, enough = server->questions + 3] {
        resolver.configure(mesh, {3}, now);  // which asks again, though no time passes
        EXPECT_FALSE(resolver.poll(now));
        return server->questions >= enough;
      }));
      EXPECT_THAT(resolver.addresses(kNamed), ElementsAre(kFirst));
    }
  }
}

TEST_F(Names, LoseTheirServersIfDeletedOrMovedToUnusableAddresses) {
  Resolver resolver(look_up);
  resolver.configure(mesh, {3}, now);
  const IpAddress announced = IpAddress::parse("203.0.113.1").value();
  const IpAddress exposed = IpAddress::parse("198.51.100.1").value();
  for (const auto& unusable : {std::set<IpAddress>(), std::set{announced}, std::set{exposed}}) {
    answer(resolver, std::set{kFirst});
    EXPECT_TRUE(answer(resolver, unusable, 7));
    EXPECT_THAT(resolver.addresses(kNamed), ElementsAre());
  }
}

TEST_F(Names, KeepTheirFormerAddressesHiddenForAnHour) {
  ServerTable table(loop, {}, look_up);
  table.configure(mesh, {3}, now);
  answer(table, std::set{kFirst});
  answer(table, std::set{kSecond});
  EXPECT_THAT(table.hidden(), ElementsAre(kFirst, kSecond));
  EXPECT_TRUE(table.poll(now + ServerTable::kMemory + 1s));
  EXPECT_THAT(table.hidden(), ElementsAre(kSecond));
}

TEST_F(Names, AndTheirServersOutliveARunInEitherFile) {
  const TempDirectory folder;
  const Path whole = folder.path() / "whole";
  const Path damaged = folder.path() / "damaged";
  ServerTable before(loop, {whole}, look_up);
  before.configure(mesh, {3}, now);
  answer(before, std::set{kSecond});
  before.note({{.application = {kSecond, 80}, .is_failing = true, .passed_host = "pay.example"}},
              {{kFirst, 80}}, now);
  answer(before, std::nullopt);
  ASSERT_TRUE(eventually([&] { return exists(whole); }));
  write_file(damaged, "\xff");

  ServerTable after(loop, {damaged, whole}, look_up);
  after.configure(mesh, {3}, now);
  EXPECT_THAT(after.resolver().addresses(kNamed), ElementsAre(kSecond));
  EXPECT_THAT(after.own(), ElementsAre(kFirst, kSecond));
  EXPECT_THAT(after.watched(), ElementsAre(Endpoint{kFirst, 80}));
  EXPECT_TRUE(after.history({kSecond, 80}).was_failing);
  EXPECT_THAT(after.history({kSecond, 80}).passed_hosts, ElementsAre("pay.example"));
}

}  // namespace
}  // namespace seawall::test

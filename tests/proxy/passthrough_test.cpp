#include <gmock/gmock.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "proxy/request/arrival.hpp"
#include "tests/proxy_support/rig.hpp"

namespace seawall::test {
namespace {

using namespace std::string_literals;
using proxy::Io;

class Passthrough : public testing::Test {
 protected:
  [[nodiscard]] proxy::wire::Setup setup(bool proxy_protocol = false, double idle_timeout_s = 600) const {
    proxy::wire::Setup made = plain_setup({server.endpoint()});
    made.mutable_services(0)->mutable_passthrough()->set_proxy_protocol(proxy_protocol);
    made.mutable_services(0)->mutable_passthrough()->set_idle_timeout_s(idle_timeout_s);
    return made;
  }

  /// A client, and the application's end of its connection.
  std::pair<Peer, Peer> connect() {
    Peer client = rig.connect();
    return {std::move(client), Peer(server.accept())};
  }

  static std::string read(Peer& peer, size_t size) {
    while (peer.input.view().size() < size && peer.receive() == Io::done) continue;
    return std::string(std::exchange(peer.input, {}).view());
  }

  /// Sends until nothing more is taken, and returns what was.
  static std::string fill(const Peer& peer) {
    Random random(1);
    std::string sent;
    for (pollfd room{peer.fd(), POLLOUT}; poll(&room, 1, 300) == 1 && sent.size() < kUnbounded;) {
      const std::string part(10'000, static_cast<char>(random.below(256)));
      sent.append(part, 0, std::max<ssize_t>(send(peer.fd(), part.data(), part.size(), MSG_DONTWAIT), 0));
    }
    return sent;
  }

  bool has_ended() {
    return eventually([&] { return rig.with_server([](auto& proxy) { return proxy.connections(); }) == 0; });
  }

  static constexpr size_t kUnbounded = size_t{200} << 20;
  Listener server;
  Rig rig{setup()};
};

TEST_F(Passthrough, TheServerMaySpeakFirstAndNothingIsChanged) {
  auto [client, application] = connect();
  application.send("220 10.20.1.23\r\n");
  EXPECT_EQ(read(client, 16), "220 10.20.1.23\r\n");
  client.send("\0\xff GET"s);
  EXPECT_EQ(read(application, 6), "\0\xff GET"s);
  EXPECT_TRUE(rig.queries().at(0).is_passthrough);
}

TEST_F(Passthrough, TheProxyHeaderComesBeforeAnyOfTheClientsBytes) {
  rig.set_up(setup(true));
  auto [client, application] = connect();
  client.send("hi");
  EXPECT_EQ(read(application, 30),
            "\r\n\r\n\0\r\nQUIT\n\x21\x11\x00\x0c\xc6\x33\x64\x07\xc0\x00\x02\x01\xc3\x50\x01\xbbhi"s);
}

TEST_F(Passthrough, TheProxyHeaderOfAnIpv6ClientHasTheServicesIpv6Address) {
  proxy::wire::Setup both = setup(true);
  both.mutable_services(0)->add_endpoints("[2001:db8::1]:443");
  rig.set_up(both);
  rig.client_address = *IpAddress::parse("2001:db8::7");
  auto [client, application] = connect();
  client.send("hi");
  const std::string network = "\x20\x01\x0d\xb8" + std::string(11, '\0');
  EXPECT_EQ(read(application, 54),
            "\r\n\r\n\0\r\nQUIT\n\x21\x21\x00\x24"s + network + '\7' + network + "\1\xc3\x50\x01\xbbhi");
}

TEST_F(Passthrough, ABanOfAnIpv6NetworkEndsTheConnectionsWithinIt) {
  auto [v4_client, v4_application] = connect();
  rig.client_address = *IpAddress::parse("2001:db8:1:2::7");
  auto [v6_client, v6_application] = connect();
  rig.with_server([](proxy::Server& proxy) { proxy.ban(*Prefix::parse("2001:db8:1::/48")); });
  EXPECT_EQ(v6_client.read_to_end(), Io::failed);
  v4_client.send("kept");
  EXPECT_EQ(read(v4_application, 4), "kept");
}

TEST_F(Passthrough, AReloadEndsOnlyTheConnectionsOfAnAddressThatIsGone) {
  proxy::wire::Setup changing = setup();
  auto [v4_client, v4_application] = connect();
  changing.mutable_services(0)->add_endpoints("[2001:db8::1]:443");
  rig.set_up(changing);
  v4_client.send("kept");
  EXPECT_EQ(read(v4_application, 4), "kept");

  rig.client_address = *IpAddress::parse("2001:db8::7");
  auto [v6_client, v6_application] = connect();
  changing.mutable_services(0)->mutable_endpoints()->DeleteSubrange(0, 1);
  rig.set_up(changing);
  EXPECT_TRUE(
      eventually([&] { return rig.with_server([](auto& proxy) { return proxy.connections(); }) == 1; }));
  EXPECT_EQ(v4_client.read_to_end(), Io::failed);
  v6_client.send("kept");
  EXPECT_EQ(read(v6_application, 4), "kept");
}

TEST_F(Passthrough, EitherEndMayCloseItsSideAndGoOnReading) {
  for (const bool client_is_first : {true, false}) {
    auto [first, second] = connect();
    if (!client_is_first) std::swap(first, second);
    first.send("question");
    first.finish_sending();
    EXPECT_EQ(second.read_to_end(), Io::closed);
    EXPECT_EQ(second.input.view(), "question");
    const std::string answer = fill(second);
    second.close();
    EXPECT_EQ(first.read_to_end(), Io::closed);
    EXPECT_TRUE(first.input.view() == answer);
    EXPECT_LT(answer.size(), kUnbounded);
    EXPECT_TRUE(has_ended());
  }
}

TEST_F(Passthrough, AResetIsPassedOnAfterTheLastWords) {
  for (const bool client_is_first : {true, false}) {
    auto [first, second] = connect();
    if (!client_is_first) std::swap(first, second);
    second.send("?");
    ASSERT_EQ(read(first, 1), "?");
    first.send("denied");
    first.reset();
    EXPECT_EQ(second.read_to_end(), Io::failed);
    EXPECT_EQ(second.input.view(), "denied");
  }
}

TEST_F(Passthrough, AResetWaitsForAnEndThatPausesBeforeItReadsWhatWasAcknowledged) {
  for (const bool client_is_first : {true, false}) {
    auto [first, second] = connect();
    if (!client_is_first) std::swap(first, second);
    const std::string sent = fill(first);
    int unacknowledged = 0;
    ioctl(first.fd(), TIOCOUTQ, &unacknowledged);
    first.reset();
    std::this_thread::sleep_for(3s);
    EXPECT_EQ(second.read_to_end(), Io::failed);
    EXPECT_GE(second.input.view().size(), sent.size() - unacknowledged);
    EXPECT_TRUE(sent.starts_with(second.input.view()));
  }
}

// Both directions share one wait, which is far shorter than the idle timeout.
TEST_F(Passthrough, AResetEndsItEvenWhileTheOtherEndReadsNothing) {
  std::vector<Peer> others;
  for (const bool client_is_first : {true, false}) {
    auto [first, second] = connect();
    if (!client_is_first) std::swap(first, second);
    fill(first);
    first.reset();
    others.push_back(std::move(second));
  }
  std::this_thread::sleep_for(proxy::kClientPatience);
  EXPECT_TRUE(has_ended());
  EXPECT_EQ(rig.with_server([](auto& it) { return it.take_counters().endings(proxy::Ending::broken); }), 2);
  for (Peer& other : others) EXPECT_EQ(other.read_to_end(), Io::failed);
}

TEST_F(Passthrough, ARefusedClientIsResetAndReachesNoApplication) {
  rig.judge_with([](const auto&) { return refusal(proxy::Refusal::gateway_busy); });
  EXPECT_EQ(rig.connect().read_to_end(), Io::failed);
  pollfd knock{server.fd(), POLLIN};
  EXPECT_EQ(poll(&knock, 1, 0), 0);
}

TEST_F(Passthrough, WithoutAnApplicationTheClientIsReset) {
  server.stop();
  EXPECT_EQ(rig.connect().read_to_end(), Io::failed);
}

TEST_F(Passthrough, WhatTheGatewayEndsIsResetAtBothEnds) {
  const auto expect_resets = [&](auto cause) {
    auto [client, application] = connect();
    application.send("!");
    ASSERT_EQ(read(client, 1), "!");
    rig.with_server(cause);
    EXPECT_EQ(client.read_to_end(), Io::failed);
    EXPECT_EQ(application.read_to_end(), Io::failed);
  };
  expect_resets([](proxy::Server& proxy) { proxy.ban(*Prefix::parse(Rig::kClientAddress)); });
  rig.set_up(setup(false, 1));
  expect_resets([](proxy::Server&) {});
  rig.set_up(setup());
  expect_resets([](proxy::Server& proxy) {
    proxy::wire::Conditions conditions;
    conditions.set_closing(true);
    proxy.set_conditions(conditions);
  });
}

TEST_F(Passthrough, AConnectionOutlivesAReloadAndAnEviction) {
  auto [client, application] = connect();
  rig.set_up(setup(true));
  rig.with_server([](proxy::Server& proxy) { proxy.evict(1); });
  ASSERT_TRUE(eventually([&, before = rig.sweeps()] { return rig.sweeps() > before; }));
  client.send("still");
  EXPECT_EQ(read(application, 5), "still");
}

TEST_F(Passthrough, AReloadEndsItIfItsServiceIsRenamedOrMovedOrSpeaksHttp) {
  std::vector<proxy::wire::Setup> others{setup(), setup(), plain_setup({server.endpoint()})};
  others[0].mutable_services(0)->set_name("other");
  others[1].mutable_services(0)->set_endpoints(0, "192.0.2.1:25");
  for (const proxy::wire::Setup& other : others) {
    rig.set_up(setup());
    auto [client, application] = connect();
    rig.set_up(other);
    application.send("bye");
    EXPECT_EQ(read(client, 3), "bye");
    ASSERT_TRUE(has_ended());
    EXPECT_EQ(client.read_to_end(), Io::failed);
    EXPECT_EQ(application.read_to_end(), Io::failed);
  }
}

TEST_F(Passthrough, ASourceThatLeavesTooMuchUnreadGetsNoNewConnectionUntilThatIsGone) {
  const ipc::SharedMemory memory = proxy::Usage::make_memory();
  proxy::Usage other_shard;
  other_shard.join(UniqueFd(dup(memory.fd())), 1);
  other_shard.add(proxy::Usage::kSocketBytes, proxy::SocketMemory::kBudget);
  rig.with_server([&](proxy::Server& proxy) { proxy.join(UniqueFd(dup(memory.fd())), 0, 1); });
  const auto is_served = [&] {
    EXPECT_TRUE(eventually([&, before = rig.sweeps()] { return rig.sweeps() > before; }));
    const size_t asked = rig.queries().size();
    Peer client = rig.connect();
    return rig.queries().size() > asked ? std::optional(std::move(client)) : std::nullopt;
  };
  const auto idle = connect();
  std::deque<Peer> ends;
  while (std::optional<Peer> client = is_served()) {
    ASSERT_LT(ends.size(), 100);
    ends.push_back(std::move(*client));
    fill(ends.emplace_back(server.accept()));
  }
  for (Peer& end : ends) end.reset();
  EXPECT_TRUE(eventually([&] { return is_served().has_value(); }));
}

TEST_F(Passthrough, ADrainWaitsOnlyWhileAnEndHasYetToTakeWhatWasSent) {
  auto [client, application] = connect();
  proxy::wire::Conditions conditions;
  conditions.set_draining(true);
  rig.with_server([&](proxy::Server& proxy) { proxy.set_conditions(conditions); });
  const auto holds_drain = [&] {
    return rig.with_server([](auto& proxy) { return proxy.is_transferring(); });
  };
  const std::string sent = fill(application);
  EXPECT_TRUE(eventually(holds_drain));
  EXPECT_TRUE(read(client, sent.size()) == sent);
  EXPECT_TRUE(eventually(std::not_fn(holds_drain)));
}

}  // namespace
}  // namespace seawall::test

// Connections that TCP's backoff would leave waiting. Without the stall watch, each of these would need
// minutes for its last retransmission.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "flows/segments.hpp"
#include "tests/flows/rig.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;

constexpr int kLosses = 10;
constexpr int kAnswerBytes = 5000;

class Stalls : public RigOnEitherTcp {
 protected:
  /// Loses a client's next kLosses segments with data, and takes all else to `site`.
  void lose_requests(size_t site) {
    route = [site, left = kLosses](const TcpPacket& segment) mutable {
      return !segment.payload.empty() && left-- > 0 ? std::nullopt : std::optional(site);
    };
  }

  bool comes_out_of(const std::function<std::optional<AnySocket>()>& socket) {
    return in_real_time([&] {
      char byte = 0;
      return socket() && socket()->read({&byte, 1}) == 1;
    });
  }

  /// Loses everything, until the unanswered probes of the connections returned show that the link is full.
  std::vector<Call> fill_the_link() {
    std::vector<Call> unheard(8);
    std::ranges::generate(unheard, [this] { return call(); });
    route = [](const auto&) { return std::nullopt; };
    gateways[0]->logic.connections().stalls().suspect(sites[0]->mesh.self());
    advance(8s);
    return unheard;
  }

  int bytes_missing_after_a_sites_death(Call& made, bool closes) {
    route = [](const auto&) { return std::nullopt; };
    delivers = [](ByteView) { return false; };
    std::string answer(kAnswerBytes, 'a');
    say(made.server.socket, answer);
    if (closes) made.server.socket = {};
    const Instant verdict = now + 1s;
    EXPECT_TRUE(in_real_time([&] { return now >= verdict; }));
    kill_site(0);
    delivers = [](ByteView) { return true; };
    int missing = kAnswerBytes;
    EXPECT_TRUE(in_real_time([&] {
      missing -= std::max<int>(::recv(made.client.get(), answer.data(), answer.size(), MSG_DONTWAIT), 0);
      return missing == 0 || now >= verdict + 5s;
    }));
    EXPECT_EQ(answer, std::string(kAnswerBytes, 'a'));
    return missing;
  }

  static tcp_info info_of(const UniqueFd& socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    EXPECT_EQ(::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
    return info;
  }

  tcp_info once_acknowledged(const UniqueFd& socket) {
    EXPECT_TRUE(eventually([&] { return info_of(socket).tcpi_unacked == 0; }));
    return info_of(socket);
  }

  const StallWatch::Counts& counts() { return gateways[0]->logic.connections().stalls().counts(); }
};

INSTANTIATE_TEST_SUITE_P(On, Stalls, kEitherTcp);

TEST_P(Stalls, EndForARequestThatWentToADeadSite) {
  const Call made = call();
  kill_site(0);
  lose_requests(1);
  say(made.client, "pay");
  EXPECT_TRUE(comes_out_of([&] { return AnySocket(made.server.socket); }));
}

TEST_P(Stalls, EndForAWholeAnswerThatWentToADeadSiteThoughItsClientIsNotHeard) {
  Call made = call();
  EXPECT_EQ(bytes_missing_after_a_sites_death(made, false), 0);
  route = [](const auto&) { return 1; };
  EXPECT_TRUE(converses(made));
}

TEST_P(Stalls, EndForAWholeAnswerThatWentToADeadSiteAndWasTheLast) {
  Call made = call();
  const int missing = bytes_missing_after_a_sites_death(made, true);
  if (tcp_kind == TcpKind::kernel) {
    test::OpenBug("a closed socket does not give its bytes back")
        .expect_at_most("missing bytes", missing, 0, kAnswerBytes);
  } else {
    EXPECT_EQ(missing, 0);
  }
}

TEST_P(Stalls, EndForAnIdleConnectionOnceOthersShowThatItsLinkIsFull) {
  const Call idle = call();
  const Call busy = call();
  lose_requests(0);
  const std::uint16_t deaf_port = busy.server.caller.client.port;
  route = [deaf_port, usual = route](const TcpPacket& segment) {
    return segment.source_port == deaf_port ? std::nullopt : usual(segment);
  };
  say(busy.server.socket, "answer");
  say(idle.client, "pay");
  EXPECT_TRUE(comes_out_of([&] { return AnySocket(idle.server.socket); }));
}

TEST_P(Stalls, AreLookedForOnQuietWaysTooWhileAnotherIsTroubled) {
  const Call made = call();
  advance(10min);
  const std::uint64_t before = counts().probes;
  kill_site(2);
  advance(15s);
  EXPECT_GT(counts().probes, before);
}

TEST_P(Stalls, EndForAFirstRequestThatFollowsABareHandshake) {
  lose_requests(0);
  const UniqueFd client = dial();
  say(client, "pay");
  auto& accepted = gateways[0]->accepted;
  EXPECT_TRUE(comes_out_of(
      [&] { return accepted.empty() ? std::nullopt : std::optional<AnySocket>(accepted[0].socket); }));
}

TEST_P(Stalls, EndForAFirstRequestThoughNoProbeIsAnswered) {
  kill_site(2);  // in peace it would not be nudged so soon
  const UniqueFd client = dial();
  route = [left = 6](const TcpPacket& segment) mutable {
    return segment.payload.empty() || left-- > 0 ? std::nullopt : std::optional<size_t>(0);
  };
  say(client, "pay");
  auto& accepted = gateways[0]->accepted;
  EXPECT_TRUE(comes_out_of(
      [&] { return accepted.empty() ? std::nullopt : std::optional<AnySocket>(accepted[0].socket); }));
}

TEST_P(Stalls, LeaveNoErrorForAnUnheardClientThatIsSlowToCheckItsConnect) {
  kill_site(2);
  const UniqueFd client = dial();
  route = [](const auto&) { return std::nullopt; };
  advance(2s);
  ASSERT_FALSE(std::ranges::all_of(to_clients, [](const Bytes& ip) {
    return packet::parse_tcp(ip).has_value();
  })) << "it should have been nudged";
  int error = -1;
  socklen_t size = sizeof error;
  ASSERT_EQ(::getsockopt(client.get(), SOL_SOCKET, SO_ERROR, &error, &size), 0);
  EXPECT_EQ(error, 0);
}

TEST_P(Stalls, DrawNoNudgeInPeaceWhileTcpHasItsFirstTries) {
  const Call idle = call();
  const Call answered = call();
  const UniqueFd silent = dial();
  route = [](const auto&) { return std::nullopt; };
  say(answered.server.socket, "answer");
  advance(2500ms);
  EXPECT_TRUE(std::ranges::all_of(to_clients, [](ByteView ip) { return packet::parse_tcp(ip).has_value(); }));
}

TEST_P(Stalls, EndForAFirstRequestThatAPausedGatewayDropped) {
  for (const auto& controller : controllers) cut_off(controller->mesh.self(), true);
  kill_gateway(2);  // so no quorum declares a death
  pause_gateway(0, true);
  const UniqueFd client = dial();
  lose_requests(0);
  say(client, "pay");
  advance(3s);
  pause_gateway(0, false);
  settle();
  auto& accepted = gateways[0]->accepted;
  EXPECT_TRUE(comes_out_of(
      [&] { return accepted.empty() ? std::nullopt : std::optional<AnySocket>(accepted[0].socket); }));
}

TEST_P(Stalls, EndForAnAnswerOnKernelsThatCannotCapTheirBackoff) {
  constexpr int kRtoMaxMs = 44;  // TCP_RTO_MAX_MS, from Linux 6.15
  const int usual_ms = 120'000;
  const Call made = call();
  ::setsockopt(made.server.socket.kernel_socket(), IPPROTO_TCP, kRtoMaxMs, &usual_ms, sizeof usual_ms);
  delivers = [left = kLosses](ByteView ip) mutable {
    const auto segment = packet::parse_tcp(ip);
    return !segment || segment->payload.size() <= 1 || left-- <= 0;  // a probe has one byte
  };
  say(made.server.socket, "answer");
  EXPECT_TRUE(comes_out_of([&] { return AnySocket(made.client); }));
}

TEST_P(Stalls, LeaveNoDoubledTimerBehindAFirstSegmentThatCameLate) {
  outside.set("ipv4/tcp_timestamps", "0");
  const auto unheard = fill_the_link();
  route = [left = 3](const TcpPacket& segment) mutable {
    const bool passes = segment.flags == packet::kSyn || (!segment.payload.empty() && left-- <= 0);
    return passes ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  say(client, "hello");
  const tcp_info info = once_acknowledged(client);
  EXPECT_EQ(info.tcpi_total_retrans, 3);
  EXPECT_EQ(info.tcpi_backoff, 0);
}

TEST_P(Stalls, LeaveNoDoubledTimerBehindASegmentThatWasMissed) {
  outside.set("ipv4/tcp_timestamps", "0");
  const Call made = call();
  bool is_full = true;
  route = [&is_full](const TcpPacket& segment) {
    return is_full && !segment.payload.empty() ? std::nullopt : std::optional<size_t>(0);
  };
  say(made.client, "pay");
  gateways[0]->logic.connections().stalls().suspect(sites[0]->mesh.self());
  advance(3s);
  ASSERT_GT(counts().nudges, 0);
  ASSERT_TRUE(eventually([&] { return info_of(made.client).tcpi_backoff > 0; }));  // no tick comes meanwhile
  is_full = false;
  EXPECT_EQ(once_acknowledged(made.client).tcpi_backoff, 0);
}

TEST_P(Stalls, OfOthersLeaveNoErrorForAClientThatIsSlowToCheckItsConnect) {
  const auto unheard = fill_the_link();
  route = [port = std::uint16_t()](const TcpPacket& segment) mutable {
    if (segment.flags == packet::kSyn) port = segment.source_port;
    return segment.source_port == port ? std::optional<size_t>(0) : std::nullopt;
  };
  const UniqueFd client = dial();
  int error = -1;
  socklen_t size = sizeof error;
  for (int check = 0; check < 200; ++check) {
    advance(SiteLogic::kTickPeriod);
    ASSERT_EQ(::getsockopt(client.get(), SOL_SOCKET, SO_ERROR, &error, &size), 0);
    ASSERT_EQ(error, 0);
  }
  EXPECT_GT(counts().nudges, 0);
}

TEST_P(Stalls, CostAnIdleConnectionNothingInPeace) {
  const Call made = call();
  advance(1min);
  const std::uint64_t before = counts().probes;
  advance(10min);
  EXPECT_EQ(counts().probes, before);

  kill_site(0);
  route = [](const auto&) { return 1; };
  advance(10min);
  EXPECT_EQ(counts().nudges, 0);
  EXPECT_THAT(sites[1]->arrivals, testing::IsEmpty()) << "steering must not take the answer for demand";
  EXPECT_GT(counts().probes, before);
  EXPECT_TRUE(converses(made));
}

TEST_P(Stalls, AreNotProbedForWhileTheGatewayIsBehindWithItsPackets) {
  const Call idle = call();
  const Call answered = call();
  route = [](const auto&) { return std::nullopt; };
  gateways[0]->mesh.lag = 500ms;
  const std::uint64_t before = counts().probes;
  gateways[0]->logic.connections().stalls().suspect(sites[0]->mesh.self());
  say(answered.server.socket, "answer");
  ASSERT_TRUE(in_real_time([&] {
    return std::ranges::count(to_clients, 6, [](ByteView ip) { return segment_of(ip).payload.size(); }) > 1;
  }));
  advance(5s);
  EXPECT_EQ(counts().probes, before);

  gateways[0]->mesh.lag = {};
  advance(1s);
  for (const Call* made : {&idle, &answered}) {
    const auto probes_it = [&](ByteView ip) {
      const TcpPacket segment = segment_of(ip);
      return segment.payload.size() == 1 && segment.destination_port == made->server.caller.client.port;
    };
    EXPECT_TRUE(std::ranges::any_of(to_clients, probes_it));
  }
}

TEST_P(Stalls, DrawNoProbesOrNudgesWhileTheirSiteIsShortOfCpu) {
  const Call answered = call();
  route = [](const auto&) { return std::nullopt; };
  const auto packets = [this] { return counts().probes + counts().nudges; };
  const std::uint64_t before = packets();
  say(answered.server.socket, "answer");
  ASSERT_TRUE(in_real_time([&] {
    sites[0]->logic.tell_of_shortage();
    return std::ranges::count(to_clients, 6, [](ByteView ip) { return segment_of(ip).payload.size(); }) > 1;
  }));
  for (int i = 0; i < 30; ++i) {
    sites[0]->logic.tell_of_shortage();
    advance(200ms);
  }
  EXPECT_EQ(packets(), before);

  advance(4s);
  EXPECT_GT(packets(), before);
}

TEST_P(Stalls, AreGivenUpWhenTheClientHasVanished) {
  const Call made = call();
  kill_site(0);
  route = [](const auto&) { return std::nullopt; };
  advance(3min);
  const auto packets = [this] { return counts().probes + counts().nudges; };
  const std::uint64_t before = packets();
  advance(10min);
  EXPECT_THAT(before, testing::AllOf(testing::Gt(100), testing::Eq(packets())));
}

TEST_P(Stalls, DrawNudgesOnlyFromADeclaredService) {
  const packet::Flow declared = {1, config.services[0].endpoint.address.v4(), 2, 443};
  const packet::Flow inside = {1, 0x0a000001, 2, 443};
  for (const packet::Flow& flow : {inside, declared}) {
    send_frame(gateways[0]->mesh, {sites[0]->mesh.self(), mesh::packet_lane(0)},
               {Frame::Kind::nudge, 0, segment_from_client(flow, packet::kAck, 7)});
  }
  settle();
  ASSERT_EQ(to_clients.size(), 1);
  EXPECT_EQ(packet::parse_ip(to_clients[0])->ip.source, declared.service);
}

}  // namespace
}  // namespace seawall::flows

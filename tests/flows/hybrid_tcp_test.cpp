// The fast path, its hand-over to the kernel and its return, against the kernel's TCP as the client.
#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/random.hpp"
#include "flows/sequence.hpp"
#include "tests/flows/rig.hpp"

namespace seawall::flows {
namespace {

using packet::TcpPacket;

class HybridTcps : public Rig {
 protected:
  [[nodiscard]] const HybridTcp& tcp() const { return gateways[0]->logic.connections().tcp(); }

  void restart_with(size_t sockets) {
    max_sockets = sockets;
    start_gateway(0);
    advance(1s);
  }

  bool arrives(AnySocket from, AnySocket to, const std::string& text) {
    std::string_view unsent = text;
    std::string received;
    std::string buffer(size_t{1} << 16, '\0');
    return in_real_time([&] {
             if (!unsent.empty()) unsent.remove_prefix(std::max<ssize_t>(from.write(unsent), 0));
             for (ssize_t size = 0; (size = to.read(buffer)) > 0;) received.append(buffer, 0, size);
             return received.size() >= text.size();
           }) &&
           received == text;
  }

  bool ends(AnySocket socket) {
    char byte = 0;
    return in_real_time([&] { return socket.read({&byte, 1}) == 0; });
  }

  void lose_first_answer() {
    delivers = [left = 1](ByteView ip) mutable { return segment_of(ip).payload.size() <= 1 || left-- <= 0; };
  }
};

TEST_F(HybridTcps, NeedNoSocketForOrdinaryExchanges) {
  const Call made = call();
  for (int i = 0; i < 50; ++i) {
    ASSERT_TRUE(arrives(made.client, made.server.socket, std::string(3000, 'q')));
    ASSERT_TRUE(arrives(made.server.socket, made.client, std::string(6000, 'a')));
  }
  EXPECT_EQ(tcp().handovers(), 0);
}

TEST_F(HybridTcps, NeedASocketForALongAnswerOnlyIfAPartIsLost) {
  const Call made = call();
  ASSERT_TRUE(arrives(made.server.socket, made.client, std::string(30'000, 'a')));
  ASSERT_TRUE(carries(made.client, made.server.socket, "again"));
  EXPECT_EQ(tcp().handovers(), 0);
  delivers = [count = 0](ByteView ip) mutable { return segment_of(ip).payload.size() <= 1 || ++count != 20; };
  ASSERT_TRUE(arrives(made.server.socket, made.client, std::string(30'000, 'b')));
  EXPECT_EQ(tcp().handovers(), 1);
}

TEST_F(HybridTcps, HandOverAtAGapAndTakeBackAfterARest) {
  const Call made = call();
  for (std::uint64_t round = 1; round <= 3; ++round) {
    route = [left = 1](const TcpPacket& segment) mutable {
      return !segment.payload.empty() && left-- > 0 ? std::nullopt : std::optional(0);
    };
    ASSERT_TRUE(arrives(made.client, made.server.socket, std::string(3000, 'q')));
    EXPECT_TRUE(made.server.socket.is_in_kernel());
    ASSERT_TRUE(arrives(made.server.socket, made.client, "answer"));
    ASSERT_TRUE(eventually([&] {
      advance(1s);
      return tcp().sockets() == 0;
    }));
    ASSERT_TRUE(converses(made));
    EXPECT_EQ(tcp().handovers(), round);
    EXPECT_GE(gateways[0]->logic.connections().stalls().counts().losses, round);
  }
}

TEST_F(HybridTcps, RepairALostAnswerWithoutASocket) {
  const Call made = call();
  delivers = [left = 4](ByteView ip) mutable { return segment_of(ip).payload.size() <= 1 || left-- <= 0; };
  ASSERT_TRUE(arrives(made.server.socket, made.client, "answer"));
  EXPECT_EQ(tcp().handovers(), 0);
}

TEST_F(HybridTcps, ShrinkTheSegmentsOfAFirstAnswerThatAPathDropsInSilence) {
  const UniqueFd client = dial();
  say(client, "hello");
  settle();
  delivers = [](ByteView ip) { return ip.size() <= 1200; };
  const Instant began = now;
  ASSERT_TRUE(arrives(gateways[0]->accepted.at(0).socket, client, std::string(3000, 'a')));
  EXPECT_LT(now - began, 2050ms);
}

TEST_F(HybridTcps, ShrinkSegmentsToFitTheSmallestPath) {
  for (const TcpKind kind : {TcpKind::hybrid, TcpKind::kernel}) {
    tcp_kind = kind;
    const Call made = call();
    delivers = [](ByteView ip) { return ip.size() <= 576; };
    EXPECT_TRUE(arrives(made.server.socket, made.client, std::string(900, 'a')));
    EXPECT_EQ(tcp().handovers() > 0, kind == TcpKind::kernel);
  }
}

TEST_F(HybridTcps, AcknowledgeAndAbortAtOnceWhenAsked) {
  const Call made = call();
  TcpConnection& connection = made.server.socket.connection();
  say(made.client, "unread");
  settle();
  EXPECT_EQ(connection.held_bytes(), 6);
  connection.acknowledge_now(now);
  settle();
  EXPECT_EQ(segment_of(to_clients.back()).acknowledgement, end_of(segment_of(from_clients.back())));
  connection.abort();
  settle();
  EXPECT_TRUE(was_reset(made.client));
  EXPECT_EQ(connection.held_bytes(), 0);
}

TEST_F(HybridTcps, ResetAClientThatSpeaksAfterALostResetThoughNoSocketWasEverMade) {
  Call made = call();
  delivers = [](ByteView) { return false; };
  made.server.socket.abort();
  settle();
  delivers = [](ByteView) { return true; };
  say(made.client, "anyone?");
  settle();
  EXPECT_TRUE(was_reset(made.client));
}

TEST_F(HybridTcps, TellTheKernelTheRoundTrip) {
  const Call made = call();
  for (int i = 0; i < 30; ++i) {
    say(made.server.socket, "answer");
    now += 300ms;  // at first longer than the timeout
    ASSERT_TRUE(carries(made.client, made.server.socket, "request"));
    ASSERT_TRUE(carries(made.client, made.server.socket, "which acknowledges it"));
  }
  say(made.server.socket, "answer");
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(made.server.socket.kernel_socket(), IPPROTO_TCP, TCP_INFO, &info, &size);
  EXPECT_NEAR(info.tcpi_rtt, 300'000, 50'000);
  EXPECT_TRUE(carries(made.client, made.server.socket, "request"));
}

TEST_F(HybridTcps, KeepInTheKernelWhatHasNotBeenRead) {
  const Call made = call();
  std::ignore = made.server.socket.kernel_socket();
  say(made.client, "unread");
  advance(10s);
  std::string received(6, '\0');
  EXPECT_EQ(made.server.socket.read(received), 6);
  EXPECT_EQ(received, "unread");
}

TEST_F(HybridTcps, DeliverALostLastAnswerAfterTheClose) {
  Call made = call();
  lose_first_answer();
  say(made.server.socket, "paid");
  made.server.socket.close();
  std::string received(4, '\0');
  ASSERT_TRUE(in_real_time([&] { return AnySocket(made.client).read(received) == 4; }));
  EXPECT_EQ(received, "paid");
  EXPECT_TRUE(ends(made.client));
}

TEST_F(HybridTcps, NeedNoSocketToCloseAfterTheClient) {
  Call made = call();
  ::shutdown(made.client.get(), SHUT_WR);
  ASSERT_TRUE(ends(made.server.socket));
  ASSERT_TRUE(arrives(made.server.socket, made.client, "last words"));
  made.server.socket.close();
  EXPECT_TRUE(ends(made.client));
  settle();
  to_clients.clear();
  advance(5s);
  EXPECT_TRUE(to_clients.empty());
  EXPECT_EQ(tcp().handovers(), 0);
  EXPECT_EQ(gateways[0]->logic.connections().lingering_count(), 0);
}

TEST_F(HybridTcps, NeedNoSocketToCloseBeforeTheClient) {
  for (const bool is_kept : {false, true}) {
    Call made = call();
    ASSERT_TRUE(arrives(made.server.socket, made.client, "last words"));
    is_kept ? made.server.socket.shutdown() : made.server.socket.close();
    ASSERT_TRUE(ends(made.client));
    const std::uint32_t past_fin = end_of(segment_of(to_clients.back()));
    ASSERT_TRUE(eventually([&] { return segment_of(from_clients.back()).acknowledgement == past_fin; }));
    advance(10s);
    if (is_kept) ASSERT_TRUE(arrives(made.client, made.server.socket, "still heard"));
    to_clients.clear();
    ::shutdown(made.client.get(), SHUT_WR);
    if (is_kept) ASSERT_TRUE(ends(made.server.socket));
    made.server.socket.close();
    settle();
    ASSERT_FALSE(to_clients.empty());
    EXPECT_EQ(segment_of(to_clients.back()).acknowledgement, end_of(segment_of(from_clients.back())));
    advance(40s);
    for (const Bytes& ip : to_clients) EXPECT_EQ(segment_of(ip).flags, packet::kAck);
    EXPECT_EQ(tcp().handovers(), 0);
    EXPECT_EQ(gateways[0]->logic.connections().lingering_count(), 0);
  }
}

TEST_F(HybridTcps, RepairALostFinBeforeTheClientsClose) {
  for (const bool is_kept : {false, true}) {
    Call made = call();
    delivers = [](ByteView) { return false; };
    is_kept ? made.server.socket.shutdown() : made.server.socket.close();
    settle();
    delivers = [](ByteView) { return true; };
    EXPECT_TRUE(ends(made.client));
  }
}

TEST_F(HybridTcps, TakeALongUploadAfterTheirOwnFin) {
  Call made = call();
  made.server.socket.shutdown();
  ASSERT_TRUE(ends(made.client));
  EXPECT_TRUE(arrives(made.client, made.server.socket, std::string(200'000, 'q')));
  EXPECT_EQ(tcp().handovers(), 1);
  ::shutdown(made.client.get(), SHUT_WR);
  EXPECT_TRUE(ends(made.server.socket));
}

TEST_F(HybridTcps, ResetAClientThatSpeaksAfterTheirClose) {
  Call made = call();
  made.server.socket.close();
  ASSERT_TRUE(ends(made.client));
  say(made.client, "anyone?");
  settle();
  EXPECT_NE(segment_of(to_clients.back()).flags & packet::kRst, 0);
}

TEST_F(HybridTcps, RepairALostAnswerAndFinAfterTheClientsClose) {
  for (const bool is_kept : {false, true}) {
    Call made = call();
    ::shutdown(made.client.get(), SHUT_WR);
    ASSERT_TRUE(ends(made.server.socket));
    delivers = [](ByteView) { return false; };
    say(made.server.socket, "paid");
    is_kept ? made.server.socket.shutdown() : made.server.socket.close();
    settle();
    delivers = [](ByteView) { return true; };
    std::string received(4, '\0');
    ASSERT_TRUE(in_real_time([&] { return AnySocket(made.client).read(received) == 4; }));
    EXPECT_EQ(received, "paid");
    EXPECT_TRUE(ends(made.client));
  }
}

TEST_F(HybridTcps, TellTheKernelOfAHalfCloseBeforeALongAnswer) {
  Call made = call();
  ::shutdown(made.client.get(), SHUT_WR);
  ASSERT_TRUE(ends(made.server.socket));
  ASSERT_TRUE(arrives(made.server.socket, made.client, std::string(200'000, 'a')));
  EXPECT_TRUE(made.server.socket.is_in_kernel());
  EXPECT_TRUE(ends(made.server.socket));
  made.server.socket.close();
  EXPECT_TRUE(ends(made.client));
}

TEST_F(HybridTcps, TakeAResetOnlyAtItsExactNumber) {
  const Call made = call();
  TcpPacket reset = packet::parse_tcp(from_clients.back()).value();
  const std::uint32_t exact = end_of(reset);
  reset.flags = packet::kRst;
  reset.payload = {};
  for (const std::uint32_t offset : {1000, 1, 0}) {
    EXPECT_FALSE(was_reset(made.server.socket));
    reset.sequence = exact + offset;
    inject(0, packet::build_tcp(reset));
    settle();
  }
  EXPECT_TRUE(was_reset(made.server.socket));
}

TEST_F(HybridTcps, GoOnWithoutTheKernelWhileItHasNoSocketToGive) {
  restart_with(1);
  Call hog = call();
  const Call made = call();
  std::ignore = hog.server.socket.kernel_socket();
  say(hog.client, "never read");
  lose_first_answer();
  EXPECT_TRUE(arrives(made.server.socket, made.client, std::string(120'000, 'a')));
  EXPECT_TRUE(arrives(made.client, made.server.socket, std::string(200'000, 'q')));
  EXPECT_EQ(tcp().handovers(), 1);
  hog.server.socket.abort();
  ::shutdown(made.client.get(), SHUT_WR);
  EXPECT_TRUE(ends(made.server.socket));
}

TEST_F(HybridTcps, FindAWaitingClientThoughItsSiteWritesToARouterThatHasGone) {
  const Call made = call();
  advance(1s);
  const std::uint64_t heard = sites[0]->logic.counts().forwarded;
  delays = [&](const PaperMesh::Letter& letter) {
    return letter.topic == mesh::Topic::tunnel && letter.to == sites[0]->mesh.self() &&
           sites[0]->logic.counts().forwarded == heard;
  };
  say(made.server.socket, "answer");
  advance(30s);
  EXPECT_GT(sites[0]->logic.counts().forwarded, heard);
}

TEST_F(HybridTcps, RepeatALostFinWithoutASocket) {
  restart_with(0);
  Call made = call();
  delivers = [left = 3](ByteView ip) mutable {
    return (segment_of(ip).flags & packet::kFin) == 0 || left-- <= 0;
  };
  made.server.socket.shutdown();
  EXPECT_TRUE(ends(made.client));
  EXPECT_TRUE(carries(made.client, made.server.socket, "still read"));
}

class PausedReaders : public HybridTcps {
 protected:
  /// One piece at a time, until the client has no room. Returns what was written.
  std::string fill(const Call& made, size_t piece_bytes) {
    std::string written;
    for (char letter = 'a'; written.size() < 1'000'000 && segment_of(from_clients.back()).window > 0;
         ++letter) {
      const std::string piece(piece_bytes, letter);
      written += piece.substr(0, std::max<ssize_t>(made.server.socket.write(piece), 0));
      EXPECT_TRUE(in_real_time([&] {
        return made.server.socket.connection().is_acknowledged() ||
               segment_of(from_clients.back()).window == 0;
      }));
    }
    return written;
  }

  bool reads(const Call& made, const std::string& text) {
    std::string received(text.size(), '\0');
    std::span<char> rest = received;
    return in_real_time([&] {
             rest = rest.subspan(std::max<ssize_t>(AnySocket(made.client).read(rest), 0));
             return rest.empty();
           }) &&
           received == text;
  }

  void cut_the_way_in() {
    route = [](const auto&) { return std::nullopt; };
  }
};

TEST_F(PausedReaders, OutliveAnOutageThoughTheirWindowClosedOnBytesOfTheFastPath) {
  for (const Duration outage : {10s, 70s}) {
    const Call made = call();
    const int small = 4096;
    ::setsockopt(made.client.get(), SOL_SOCKET, SO_RCVBUF, &small, sizeof small);
    const std::string written = fill(made, 1000);
    ASSERT_FALSE(made.server.socket.is_in_kernel() || made.server.socket.connection().is_acknowledged());
    cut_the_way_in();
    advance(outage);
    EXPECT_EQ(made.server.socket.is_in_kernel(), outage > 1min);
    route = [](const auto&) { return 1; };
    EXPECT_TRUE(reads(made, written));
    EXPECT_TRUE(converses(made));
  }
}

TEST_F(PausedReaders, GetTheRestWithoutASocketThoughTheirWindowUpdateIsLost) {
  restart_with(0);
  outside.set("ipv4/tcp_rmem", "4096 32768 32768");
  const Call made = call();
  const std::string written = fill(made, 4000);
  advance(5s);  // the stall watch loses interest, since its probes would show the window too
  ASSERT_LT(made.server.socket.write("rest"), 0);
  cut_the_way_in();
  ASSERT_TRUE(reads(made, written));
  settle();
  route = [](const auto&) { return 1; };
  EXPECT_TRUE(arrives(made.server.socket, made.client, "rest"));
}

TEST_F(PausedReaders, GetAFinThatWaitedForTheirWindowWithoutASocket) {
  restart_with(0);
  outside.set("ipv4/tcp_rmem", "4096 32768 32768");
  Call made = call();
  const std::string written = fill(made, 4000);
  made.server.socket.shutdown();
  ASSERT_TRUE(reads(made, written));
  EXPECT_TRUE(ends(made.client));
}

/// The same seeded conversation, over a path that loses, repeats and delays packets, once on each kind of
/// TCP.
class AgainstTheKernel : public HybridTcps, public testing::WithParamInterface<int> {
 protected:
  enum class Server : std::uint8_t { kernel, hybrid };

  /// What each end saw, step by step.
  std::vector<std::string> converse(Server server) {
    Random script(GetParam());
    route = [](const auto&) { return 0; };
    delivers = [](ByteView) { return true; };
    Call made = call();
    disturb();
    std::vector<std::string> seen;
    for (int step = 0; step < 24; ++step) {
      if (server == Server::kernel) std::ignore = made.server.socket.kernel_socket();
      std::string text(1 + script() % (script() % 8 == 0 ? 60'000 : 3000), '\0');
      std::ranges::generate(text, [&] { return static_cast<char>(script()); });
      const bool arrived = script() % 2 == 0 ? arrives(made.client, made.server.socket, text)
                                             : arrives(made.server.socket, made.client, text);
      seen.emplace_back(arrived ? "whole" : "damaged");
      if (script() % 3 == 0 && server == Server::hybrid) rest();
    }
    ::shutdown(made.client.get(), SHUT_WR);
    seen.emplace_back(ends(made.server.socket) ? "half-closed" : "open");
    for (const std::string& text : {std::string("last words"), std::string(100'000, 'z')})
      seen.emplace_back(arrives(made.server.socket, made.client, text) ? "whole" : "damaged");
    made.server.socket.close();
    seen.emplace_back(ends(made.client) ? "closed" : "open");
    return seen;
  }

 private:
  /// Long enough to be taken back.
  void rest() {
    ASSERT_TRUE(in_real_time([&] { return gateways[0]->logic.connections().stalls().watched_count() == 0; }));
    const auto disturbed = std::exchange(route, [](const auto&) { return 0; });
    advance(3s);
    route = disturbed;
  }

  void disturb() {
    route = [this](const TcpPacket& segment) -> std::optional<size_t> {
      if (chance_() % 16 == 0 && !late_.empty()) inject(0, std::exchange(late_, {}));
      if (chance_() % 16 == 0) late_ = packet::build_tcp(segment);
      return chance_() % 25 == 0 ? std::nullopt : std::optional(0);
    };
    delivers = [this](ByteView) { return chance_() % 25 != 0; };
  }

  Random chance_{static_cast<std::uint64_t>(GetParam())};
  Bytes late_;
};

TEST_P(AgainstTheKernel, BothEndsSeeTheSame) {
  if (GetParam() % 2 == 1) outside.set("ipv4/tcp_timestamps", "0");
  if (GetParam() % 3 == 1) outside.set("ipv4/tcp_sack", "0");
  if (GetParam() % 4 == 2) outside.set("ipv4/tcp_window_scaling", "0");
  const std::vector<std::string> reference = converse(Server::kernel);
  EXPECT_EQ(std::ranges::count(reference, "whole"), 26);
  const std::uint64_t before = tcp().handovers();
  EXPECT_EQ(converse(Server::hybrid), reference);
  EXPECT_GT(tcp().handovers(), before);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AgainstTheKernel, testing::Range(1, 7));

}  // namespace
}  // namespace seawall::flows

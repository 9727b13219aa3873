// A Dataplane on real interfaces, in a network namespace of the test's own.
//
//   the test ── TAP ── up0 (192.0.2.1/24) ── XDP ──▶ the Dataplane's handler, or the namespace's own stack
#include "filter/dataplane.hpp"

#include <bpf/bpf.h>
#include <netinet/in.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "filter/kernel/interface.hpp"
#include "packet/flow_hash.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;
using namespace packet;

constexpr uint64_t kSeed = 7;

class OnInterfaces : public testing::Test {
 protected:
  OnInterfaces() {
    host.configure({"link set up0 address 02:00:00:00:00:01"});
    host.configure(bring_up("up0", "192.0.2.1/24"));
    host.configure({"neigh add 192.0.2.2 lladdr 02:00:00:00:00:02 dev up0"});
    check_errno(::setns(host.fd(), CLONE_NEWNET), "enter the namespace");
  }
  ~OnInterfaces() override { ::setns(outside_.fd(), CLONE_NEWNET); }

  struct Running : Dataplane {
    using Dataplane::Dataplane;
    std::vector<std::unique_ptr<ReadWatch>> watches;
  };

  std::unique_ptr<Running> start() {
    auto dataplane =
        std::make_unique<Running>(loop, config, config.sites[0].machines[0], kMaxPacketBytes, kSeed);
    open(*dataplane);
    dataplane->add_flow(kFlow);
    for (size_t queue = 0; queue < dataplane->queue_count(); ++queue) {
      dataplane->watches.push_back(
          dataplane->on_packet(queue, loop, [this, queue](const CleanPacket& clean, Instant) {
            links_of_clean.push_back(clean.link);
            queues_of_clean.emplace(clean.flow.client_port, queue);
          }));
    }
    dataplane->attach();
    return dataplane;
  }

  /// The TAP device runs the filter before the write returns.
  static void inject(const UniqueFd& device, const Bytes& frame) {
    check_errno(::write(device.get(), frame.data(), frame.size()), "send a frame");
  }

  /// As to a running daemon, which beats first: any call about an interface may have waited long enough for
  /// the kernel's routing lock that the filter takes the daemon for frozen.
  void send(const UniqueFd& device, const Bytes& frame) {
    loop.restart();
    loop.poll();
    inject(device, frame);
  }

  /// The flags of the next TCP packet that comes out of up0.
  uint8_t answer() const {
    Bytes frame(2000);
    for (pollfd waiting = {wire.get(), POLLIN}; ::poll(&waiting, 1, 10'000) == 1;) {
      const auto size = check_errno(::read(wire.get(), frame.data(), frame.size()), "read a frame");
      if (const auto tcp = parse_tcp(ip_of_frame(ByteView(frame).first(size)))) return tcp->flags;
    }
    return 0;
  }

  void turn_loop() {
    loop.restart();
    loop.run_for(20ms);
    loop.poll();
  }

  NetworkNamespace host = NetworkNamespace::create();
  UniqueFd wire = host.add_device("up0", Framing::ethernet);
  config::MeshConfig config = mesh();
  Loop loop;
  std::vector<LinkIndex> links_of_clean;
  std::multimap<uint16_t, size_t> queues_of_clean;  ///< By the client's port.

 private:
  NetworkNamespace outside_ = NetworkNamespace::current();
};

TEST_F(OnInterfaces, AnswersForwardsAndLetsTheHostSpeakBgp) {
  const auto dataplane = start();
  EXPECT_EQ(Interface("up0").attached()->mode, XdpMode::native);
  send(wire, framed(syn()));
  send(wire, framed(final_ack()));
  EXPECT_EQ(answer(), kSyn | kAck);
  send(wire, framed(syn({kNeighbour, kHost, 50000, 179})));
  EXPECT_EQ(answer(), kRst | kAck) << "from the host's own stack, where nobody listens";
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::ElementsAre(0));
  EXPECT_EQ(dataplane->counters()[0].offered().packets, 3U);
}

TEST_F(OnInterfaces, PassesAStrangersPacketToTheHostOnlyIfASocketAwaitsIt) {
  host.configure({"route add default via 192.0.2.2"});
  const auto dataplane = start();
  const auto open_socket = [](int type, uint16_t port, uint16_t peers_port) {
    UniqueFd socket(::socket(AF_INET, type | SOCK_NONBLOCK, 0));
    const sockaddr_in own = {.sin_family = AF_INET, .sin_port = htons(port)};
    const sockaddr_in peer = {
        .sin_family = AF_INET, .sin_port = htons(peers_port), .sin_addr = {htonl(kClient)}};
    check_errno(::bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own), "bind");
    std::ignore = peers_port == 0
                      ? ::listen(socket.get(), 1)
                      : ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&peer), sizeof peer);
    return socket;
  };
  const auto passes = [&](uint8_t protocol, uint16_t from, uint16_t to) {
    const auto passed = [&] {
      return dataplane->counters()[0].by_verdict[static_cast<size_t>(Verdict::host)].packets;
    };
    const uint64_t before = passed();
    Bytes header(sizeof(TcpHeader));
    auto& ports = *reinterpret_cast<Ports*>(header.data());
    ports.source = from;
    ports.destination = to;
    send(wire, framed(build_ip({.source = kClient, .destination = kHost}, protocol, header)));
    return passed() > before;
  };
  const std::array sockets = {open_socket(SOCK_DGRAM, 40001, 0), open_socket(SOCK_DGRAM, 7000, 0),
                              open_socket(SOCK_DGRAM, 40002, 514), open_socket(SOCK_STREAM, 40003, 80),
                              open_socket(SOCK_STREAM, 40004, 0)};
  EXPECT_TRUE(passes(kUdp, 53, 40001));
  EXPECT_TRUE(passes(kUdp, 123, 40001));
  EXPECT_TRUE(passes(kUdp, 514, 40002));
  EXPECT_TRUE(passes(kTcp, 80, 40003));
  EXPECT_FALSE(passes(kUdp, 53, 40000)) << "no socket";
  EXPECT_FALSE(passes(kUdp, 53, 7000)) << "a server's";
  EXPECT_FALSE(passes(kUdp, 1900, 40001));
  EXPECT_FALSE(passes(kUdp, 53, 40002));
  EXPECT_FALSE(passes(kTcp, 81, 40003));
  EXPECT_FALSE(passes(kTcp, 53, 40004)) << "a listener";
}

TEST_F(OnInterfaces, ClearsALeftoverFilterFromAnotherLinkAndSparesALivingOne) {
  const UniqueFd other = host.add_device("other", Framing::ethernet);
  Rig abandoned(Engine::xdp);
  Rig living(Engine::xdp);
  abandoned.tables().alive_until(Clock::now());
  Interface("other").attach(living.xdp().program());
  // The later one in the kernel's list, so that it goes only once the other has been looked at.
  const UniqueFd last = host.add_device("last", Framing::ethernet);
  Interface("last").attach(abandoned.xdp().program());
  const auto dataplane = start();
  for (const Instant limit = Clock::now() + 60s; Interface("last").attached() && Clock::now() < limit;)
    turn_loop();
  EXPECT_FALSE(Interface("last").attached());
  EXPECT_TRUE(Interface("other").attached());
  EXPECT_TRUE(Interface("up0").attached());
}

TEST_F(OnInterfaces, TellsLinksApartByInterfaceAndByMac) {
  const UniqueFd second = host.add_device("up1", Framing::ethernet);
  host.configure({"link set up1 up", "neigh add 192.0.2.3 lladdr 02:00:00:00:00:03 dev up0"});
  auto& neighbours = config.sites[0].machines[0].neighbours;
  neighbours.push_back({.address = IpAddress::from_v4(kNeighbour + 1),
                        .interface = "up0",
                        .relation = config::Relation::peer});
  const auto dataplane = start();
  neighbours.push_back({.interface = "up1"});
  dataplane->reconfigure(config, config.sites[0].machines[0]);

  for (const uint8_t sender : {2, 3, 4}) {
    send(wire, build_frame({kHostMac, {{2, 0, 0, 0, 0, sender}}}, build_tcp(segment(kFlow))));
  }
  send(second, framed(segment(kFlow)));
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::ElementsAre(0, 1, 1, 2))
      << "a stranger is the peer's, as at an exchange";
}

TEST_F(OnInterfaces, FollowsAnInterfaceThatIsMadeAnew) {
  const auto dataplane = start();
  wire.reset();
  wire = host.add_device("up0", Framing::ethernet);
  host.configure({"link set up0 up"});
  turn_loop();
  send(wire, framed(segment(kFlow)));
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::ElementsAre(0));
}

TEST_F(OnInterfaces, StartsWithoutOneOfItsInterfacesAndTakesItWhenItAppears) {
  auto& neighbours = config.sites[0].machines[0].neighbours;
  neighbours.insert(neighbours.begin(), {.name = "late", .interface = "up1"});
  const auto dataplane = start();
  EXPECT_TRUE(Interface("up0").attached());
  EXPECT_THAT(dataplane->unfiltered(), testing::ElementsAre("late"));
  EXPECT_NO_THROW(dataplane->check(config, config.sites[0].machines[0]));
  const UniqueFd second = host.add_device("up1", Framing::ethernet);
  for (const Instant limit = Clock::now() + 60s; !dataplane->unfiltered().empty() && Clock::now() < limit;)
    turn_loop();
  EXPECT_THAT(dataplane->unfiltered(), testing::IsEmpty());
  EXPECT_TRUE(Interface("up1").attached());
}

TEST_F(OnInterfaces, DoesNotStartWithoutAnyOfItsInterfaces) {
  config.sites[0].machines[0].neighbours[0].interface = "up1";
  EXPECT_THAT([&] { start(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("no interface up1")));
}

TEST_F(OnInterfaces, AFrozenDaemonAnswersNothingAndDropsWhatWaited) {
  const auto dataplane = start();
  send(wire, framed(segment(kFlow)));
  std::this_thread::sleep_for(700ms);
  inject(wire, framed(syn()));
  EXPECT_EQ(dataplane->counters()[0][Verdict::daemon_silent].packets, 1U);
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::IsEmpty());
  send(wire, framed(syn()));
  EXPECT_EQ(answer(), kSyn | kAck);
}

TEST_F(OnInterfaces, APacketThatOutwaitsTheLeaseIsDropped) {
  const auto dataplane = start();
  send(wire, framed(segment(kFlow)));
  dataplane->serve_until(Clock::now());
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::IsEmpty());
}

TEST_F(OnInterfaces, ASuccessorTakesOverAndThePredecessorCannotDetachIt) {
  auto first = start();
  send(wire, framed(segment(kFlow)));
  turn_loop();
  const auto second = start();
  first->detach();
  send(wire, framed(segment(kFlow)));
  turn_loop();
  EXPECT_EQ(links_of_clean.size(), 2U);
  EXPECT_EQ(second->counters()[0].offered().packets, 1U);
  second->detach();
  EXPECT_FALSE(Interface("up0").attached());
}

TEST_F(OnInterfaces, WhatADeadDaemonLeftIsReplaced) {
  start();
  const uint32_t leftover = Interface("up0").attached().value().id;
  const auto dataplane = start();
  EXPECT_NE(Interface("up0").attached()->id, leftover);
}

TEST_F(OnInterfaces, SomeoneElsesProgramIsNamedAndLeftAlone) {
  const bpf_insn pass_all[] = {{.code = BPF_ALU64 | BPF_MOV, .imm = XDP_PASS}, {.code = BPF_JMP | BPF_EXIT}};
  const UniqueFd other(bpf_prog_load(BPF_PROG_TYPE_XDP, "other_tool", "", pass_all, 2, nullptr));
  Interface("up0").attach(other.get());
  EXPECT_THAT([&] { start(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("other_tool")));
  EXPECT_EQ(Interface("up0").attached()->name, "other_tool");
}

TEST_F(OnInterfaces, FallsBackToGenericModeWhereTheDriverHasNoXdp) {
  host.configure(
      {"link add br0 address 02:00:00:00:00:01 type bridge", "link set up0 master br0", "link set br0 up"});
  config.sites[0].machines[0].neighbours[0].interface = "br0";
  const auto dataplane = start();
  EXPECT_EQ(Interface("br0").attached()->mode, XdpMode::generic);
  send(wire, framed(syn()));
  EXPECT_EQ(answer(), kSyn | kAck);
}

TEST_F(OnInterfaces, AttachesNativelyWithJumboFramesAndSeveralQueues) {
  host.configure(
      {"link add big0 mtu 9000 numrxqueues 4 numtxqueues 4 type veth peer name big1 mtu 9000 "
       "numrxqueues 4 numtxqueues 4",
       "link set big0 up", "link set big1 up"});
  config.sites[0].machines[0].neighbours[0].interface = "big0";
  const auto dataplane = start();
  EXPECT_EQ(Interface("big0").attached()->mode, XdpMode::native);
}

TEST_F(OnInterfaces, SpreadsFlowsOverAQueueForEachOfTheCards) {
  const std::array card = {host.add_device("many0", Framing::ethernet, seawall::Queues::many),
                           host.add_device("many0", Framing::ethernet, seawall::Queues::many)};
  host.configure({"link set many0 up"});
  config.sites[0].machines[0].neighbours[0].interface = "many0";
  const auto dataplane = start();
  if (Interface("many0").receive_queues() == 1) GTEST_SKIP() << "this kernel's TAP does not tell its queues";
  ASSERT_EQ(dataplane->queue_count(), 2);
  Flow flow = kFlow;
  for (flow.client_port = 1; flow.client_port <= 40; ++flow.client_port) {
    dataplane->add_flow(flow);
    for (const UniqueFd& queue : card) send(queue, framed(segment(flow)));
    turn_loop();
    const auto [first, last] = queues_of_clean.equal_range(flow.client_port);
    const auto expected = testing::Pair(flow.client_port, range_of(hash_flow(flow, kSeed), 2));
    EXPECT_THAT(std::vector(first, last), testing::ElementsAre(expected, expected));
  }
}

// A bond puts its program on its members, and XDP names the member. Not every kernel has bonds.
TEST_F(OnInterfaces, CountsWhatAMemberReceivesForItsBond) {
  const UniqueFd member = host.add_device("member0", Framing::ethernet);
  host.configure({"link set member0 address 02:00:00:00:00:01", "link set member0 up"});
  const auto dataplane = start();
  Interface("member0").attach(Interface("up0").attached()->fd.get());
  send(member, framed(segment(kFlow)));
  turn_loop();
  EXPECT_THAT(links_of_clean, testing::ElementsAre(0));
}

}  // namespace
}  // namespace seawall::filter

#include "mesh/udp_socket.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <thread>

#include "base/random.hpp"
#include "base/time.hpp"

namespace seawall::mesh {
namespace {

class UdpSocketTest : public testing::TestWithParam<bool> {};

TEST_P(UdpSocketTest, PacketsKeepTheirBoundsAndOrderWithOrWithoutOffload) {
  const std::uint32_t base = (127U << 24) | (1U << 22) | (secret_number() & 0x3ffff0);
  const std::array<Endpoint, 2> peers{
      {{IpAddress::from_v4(base + 1), 7400}, {IpAddress::from_v4(base + 2), 7400}}};
  std::array<UdpSocket, 2> receivers{UdpSocket(peers[0]), UdpSocket(peers[1])};
  UdpSocket sender({IpAddress::from_v4(base + 3), 0});
  // The kernel refuses to segment for a socket that sends no checksums.
  const int refuse = GetParam() ? 1 : 0;
  ASSERT_EQ(::setsockopt(sender.fd(), SOL_SOCKET, SO_NO_CHECK, &refuse, sizeof refuse), 0);

  Random random(1);
  std::array<std::vector<Bytes>, 2> sent;
  std::array<std::vector<Bytes>, 2> received;
  for (int i = 0; i < 500; ++i) {
    const size_t peer = i < 100 ? 0 : random.below(2);
    sent[peer].emplace_back(i < 100 || random.chance(0.7) ? 1432 : 1 + random.below(1472),
                            static_cast<std::uint8_t>(i));
    sender.queue(peers[peer], sent[peer].back());
  }
  sender.flush();
  for (const Instant end = Clock::now() + 10s;
       received[0].size() + received[1].size() < 500 && Clock::now() < end;) {
    for (const size_t peer : {0, 1}) {
      receivers[peer].receive([&](const Endpoint&, ByteView packet) {
        received[peer].emplace_back(packet.begin(), packet.end());
      });
    }
  }
  EXPECT_TRUE(received == sent);
}

TEST(UdpSocket, AHandlerCanEndTheTurnAndLosesNoPacket) {
  const Endpoint address{IpAddress::from_v4((127U << 24) | (1U << 22) | (secret_number() & 0x3ffff0) | 1),
                         7400};
  UdpSocket socket(address);
  for (int i = 0; i < 100; ++i) socket.queue(address, Bytes(10));
  socket.flush();
  int received = 0;
  for (const Instant end = Clock::now() + 20s; received < 100 && Clock::now() < end;) {
    const int before = received;
    socket.receive([&](const Endpoint&, ByteView) {
      ++received;
      socket.end_turn();
    });
    ASSERT_LE(received - before, 32);
  }
  EXPECT_EQ(received, 100);
}

TEST(UdpSocket, KnowsHowLongAPacketWaited) {
  const Endpoint address{IpAddress::from_v4((127U << 24) | (1U << 22) | (secret_number() & 0x3ffff0) | 1),
                         7400};
  UdpSocket socket(address);
  // The kernel begins to stamp a moment after it is first asked.
  bool is_known = false;
  for (const Instant end = Clock::now() + 20s; !is_known && Clock::now() < end;) {
    socket.queue(address, Bytes(10));
    socket.flush();
    std::this_thread::sleep_for(100ms);
    socket.receive([](const Endpoint&, ByteView) {});
    is_known = socket.last_wait() >= 90ms;
  }
  EXPECT_TRUE(is_known);
  EXPECT_LT(socket.last_wait(), 1min);
}

INSTANTIATE_TEST_SUITE_P(KernelRefuses, UdpSocketTest, testing::Bool());

}  // namespace
}  // namespace seawall::mesh

// Packets on their way: in a lane's delay line, and between two machines on loopback.
#include <gtest/gtest.h>
#include <poll.h>

#include <deque>
#include <thread>

#include "base/error.hpp"
#include "base/random.hpp"
#include "lab/run/trunk/shipper.hpp"
#include "lab/traffic/sockets.hpp"
#include "lab/world/wire/departures.hpp"

namespace seawall::lab::run {
namespace {

using world::Batch;
using world::Port;
using world::PortKind;

TEST(Batch, GivesOnlyWholePacketsWhereverItIsCut) {
  Batch batch;
  for (const std::uint8_t size : {0, 30, 200})
    batch.add({PortKind::visitor, 70'000U + size}, Bytes(size, size), size);
  for (size_t cut = 0; cut <= batch.bytes().size(); ++cut) {
    int count = 0;
    Batch::unpack(batch.bytes().first(cut), [&](Port port, ByteView packet, std::uint8_t size) {
      EXPECT_EQ(port, (Port{PortKind::visitor, 70'000U + size}));
      EXPECT_TRUE(std::ranges::equal(packet, Bytes(size, size)));
      ++count;
    });
    EXPECT_EQ(count, (cut >= 8) + (cut >= 46) + (cut >= 254));
  }
}

TEST(DelayLine, KeepsOrderAndTheMeanDelay) {
  constexpr Duration kDelay = 13ms;
  world::DelayLine line;
  Random random(1);
  std::vector<Instant> sent;
  size_t arrived = 0;
  Duration error{};
  for (Instant now{}; arrived < 10'000; now += 10us) {
    if (random.chance(0.2)) {
      line.at(now + kDelay, 4ms).add({PortKind::link, static_cast<std::uint32_t>(sent.size())}, {});
      sent.push_back(now);
    }
    line.release(now, [&](Port port, ByteView /*packet*/, std::uint16_t /*tag*/) {
      ASSERT_EQ(port.index, arrived++);
      ASSERT_LE(std::chrono::abs(now - sent[port.index] - kDelay), 2ms);
      error += now - sent[port.index] - kDelay;
    });
  }
  EXPECT_LT(std::chrono::abs(error / 10'000), 100us);
}

/// Notes the port numbers of what is shipped, and counts the datagrams that a real end would send.
struct NotingEnd : world::TrunkEnd {
  void ship(int machine, Port to, ByteView /*packet*/) override {
    shipped[machine].push_back(to.index);
    unflushed.insert(machine);
  }
  void flush() override { datagrams += std::exchange(unflushed, {}).size(); }
  [[nodiscard]] int descriptor() const override { return -1; }
  void receive(const std::function<void(ByteView batch)>& /*take*/) override {}

  std::map<int, std::vector<std::uint32_t>> shipped;
  std::set<int> unflushed;
  size_t datagrams = 0;
};

TEST(Departures, SendsEachMachineOneDatagramAStepAndHoldsAPacketWithNoDelayUnderOneMillisecond) {
  NotingEnd end;
  world::Departures departures(end, 3);
  constexpr std::uint32_t kPackets = 4000;
  Instant now = Instant() + 50us;
  for (std::uint32_t number = 0; number < kPackets; ++number, now += 100us) {
    departures.add(1, {PortKind::link, number}, {}, now, 13ms);
    departures.add(2, {PortKind::link, number}, {}, now, 0ms);
    departures.ship_due(now);
    ASSERT_LE(number + 1 - end.shipped[2].size(), 10);
  }
  departures.ship_due(now + 1s);
  EXPECT_EQ(departures.next_due(), Instant::max());
  EXPECT_EQ(end.shipped[1].size(), kPackets);
  EXPECT_EQ(end.shipped[2].size(), kPackets);
  EXPECT_NEAR(end.datagrams, 100 + 400, 4) << "in 400 ms";
}

TEST(Departures, SendsHalfAsManyDatagramsAmongManyMachinesAndKeepsTheOrderOfAShortDelay) {
  NotingEnd end;
  world::Departures departures(end, 60);
  constexpr std::uint32_t kPackets = 4000;
  Instant now = Instant() + 50us;
  for (std::uint32_t number = 0; number < kPackets; ++number, now += 100us) {
    departures.add(1, {PortKind::link, number}, {}, now, 13ms);
    departures.add(2, {PortKind::link, number}, {}, now, 1ms);
    departures.ship_due(now);
  }
  departures.ship_due(now + 1s);
  EXPECT_EQ(end.shipped[2].size(), kPackets);
  EXPECT_TRUE(std::ranges::is_sorted(end.shipped[2]));
  EXPECT_NEAR(end.datagrams, 50 + 150, 4) << "in 400 ms";
}

TEST(Departures, KeepsEachLanesOrderWhoeverShips) {
  constexpr std::uint32_t kPackets = 20'000;
  NotingEnd end;
  world::Departures departures(end, 3);
  {
    std::vector<std::jthread> lanes;
    for (const int lane : {0, 1, 2}) {
      lanes.emplace_back([&, lane] {
        for (std::uint32_t number = 0; number < kPackets; ++number) {
          const Instant now = Instant() + number * 100us;  // so each lane's clock runs at its own pace
          departures.add(lane, {PortKind::link, number}, {}, now, lane * 5ms);
          departures.ship_due(now);
        }
      });
    }
  }
  departures.ship_due(Instant() + 1h);
  for (const int lane : {0, 1, 2}) {
    EXPECT_EQ(end.shipped[lane].size(), kPackets);
    EXPECT_TRUE(std::ranges::is_sorted(end.shipped[lane]));
  }
}

/// The first machine has three lanes, and so has the second.
struct TwoMachines : testing::TestWithParam<size_t> {
  void SetUp() override {
    for (const char* address : {"127.0.0.1", "127.0.0.2"}) {
      const UniqueFd socket(::socket(AF_INET, SOCK_STREAM, 0));
      ASSERT_EQ(traffic::bind_to(socket.get(), {*IpAddress::parse(address), 0}), 0);
      endpoints.push_back(traffic::local_endpoint(socket.get()));
    }
    for (const int machine : {0, 1}) {
      sockets.push_back(TrunkSockets::open(endpoints, machine, 3, Clock::now() + 60s));
      EXPECT_GT(sockets.back().datagram_bytes, 60'000) << "loopback's MTU";
      sockets.back().datagram_bytes = GetParam();
    }
  }

  Shipper lane(int machine, size_t lane, std::uint64_t fingerprint = 7, bool is_there = true) {
    return {Datagrams(sockets[machine], 1 + lane, fingerprint), 2, [=](int) { return is_there; }};
  }

  std::vector<Endpoint> endpoints;
  std::deque<TrunkSockets> sockets;
};

TEST_P(TwoMachines, EachLaneReachesOneOtherInOrderAndInFewDatagrams) {
  constexpr std::uint32_t kPackets = 20;
  const auto packet_of = [](std::uint32_t number) { return Bytes(number % 10 == 0 ? 1500 : 100, number); };
  std::array strangers{lane(0, 0, 8), lane(0, 1, 7, false)};
  for (Shipper& unheard : strangers) {
    unheard.ship(1, {PortKind::link, 999}, Bytes(10));
    unheard.flush();
  }
  for (std::uint32_t from = 0; from < 3; ++from) {
    Shipper sender = lane(0, from);
    for (std::uint32_t number = 0; number < kPackets; ++number)
      sender.ship(1, {PortKind::link, number}, packet_of(number));
    sender.flush();
  }
  for (size_t at = 0; at < 3; ++at) {
    Shipper receiver = lane(1, at);
    std::uint32_t next = 0;
    int batches = 0;
    for (pollfd wait{receiver.descriptor(), POLLIN}; next < kPackets && ::poll(&wait, 1, 30'000) == 1;) {
      receiver.receive([&](ByteView batch) {
        ++batches;
        Batch::unpack(batch, [&](Port port, ByteView packet, std::uint16_t /*tag*/) {
          EXPECT_EQ(port.index, next);
          EXPECT_TRUE(std::ranges::equal(packet, packet_of(next++)));
        });
      });
    }
    EXPECT_EQ(next, kPackets);
    EXPECT_EQ(batches, GetParam() > 10'000 ? 1 : 4);
  }
  EXPECT_THROW(TrunkSockets::open(endpoints, 1, 1, Clock::now()), InputError) << "the port is taken";
}

INSTANTIATE_TEST_SUITE_P(ByMtu, TwoMachines, testing::Values(1472, 59'972));

}  // namespace
}  // namespace seawall::lab::run

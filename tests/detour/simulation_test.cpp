// The real pipes and routers of three gateways on virtual time, while shards and gateways die, sessions end
// and paths fall silent. Homes and hosts do with a pipe what src/proxy does.
#include <gtest/gtest.h>

#include <list>

#include "base/random.hpp"
#include "detour/router.hpp"
#include "tests/flows/paper_mesh.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::detour {
namespace {

constexpr std::uint32_t kGateways = 3;
constexpr size_t kShards = 2;
constexpr Duration kOneWay = 40ms;

struct Request {
  enum class Told : std::uint8_t { nothing, answer, not_run, unknown, home_died };

  std::string body;
  std::string answer;
  Instant began;
  int runs = 0;
  Told told = Told::nothing;
};

/// One end of one request.
struct End {
  std::unique_ptr<Pipe> pipe;
  Request& request;
  bool is_host = false;
  std::string_view unsent;
  std::string received;
  bool is_answering = false;
};

using mesh::Address;

/// One shard's lane, with every lane of the other gateways as a peer.
class Mesh : public flows::PaperMesh {
 public:
  using PaperMesh::PaperMesh;

  void send_message(Address to, mesh::Topic, ByteView payload) override {
    if (lanes.contains(to))
      in_flight[to].emplace_back(now() + kOneWay, Bytes(payload.begin(), payload.end()));
  }
  [[nodiscard]] const mesh::Peer* find_lane(Address lane) const override {
    return lanes.contains(lane) ? &lanes.at(lane) : nullptr;
  }
  [[nodiscard]] const mesh::Peer* find_peer(mesh::NodeId id) const override {
    return find_lane({id, mesh::packet_lane(0)});
  }
  void on_receive(mesh::Topic, Handler handler) override { receive = std::move(handler); }
  void on_lane(SessionHandler handler) override { begin_lane = std::move(handler); }

  std::function<Instant()> now;
  Handler receive;
  SessionHandler begin_lane;
  std::map<Address, mesh::Peer> lanes;
  std::map<Address, std::deque<std::pair<Instant, Bytes>>> in_flight;
};

struct Shard {
  Shard(flows::PaperMesh::Post& post, mesh::NodeId gateway, size_t index, std::uint64_t first_id)
      : mesh(post, {.id = gateway, .role = config::Role::gateway}, {}),
        pipes(first_id),
        router(mesh, index, [this](const wire::Parcel& parcel) { inbox.push_back(parcel); }) {}

  Mesh mesh;
  Pipes pipes;
  std::list<End> ends;
  std::vector<wire::Parcel> inbox;
  Router router;
};

class World {
 public:
  explicit World(std::uint64_t seed) : random_(seed) {
    for (std::uint32_t id = 0; id < kGateways; ++id) restart(id);
  }

  void run(Duration span, double faults_per_s, bool sends) {
    constexpr Duration kStep = 10ms;
    for (Duration passed{}; passed < span; passed += kStep) {
      time_.run_for(kStep);
      if (sends) begin_request();
      if (random_.chance(faults_per_s * to_seconds(kStep))) inject_fault();
      for (auto& [address, shard] : shards_) turn(address, *shard);
    }
  }

  /// For good.
  void silence(std::uint32_t id) {
    for (std::uint32_t other = 0; other < kGateways; ++other)
      silent_until_[std::minmax(id, other)] = Instant::max();
  }

  [[nodiscard]] size_t open_ends() const {
    size_t count = 0;
    for (const auto& [address, shard] : shards_) count += shard->ends.size();
    return count;
  }

  std::deque<Request> requests;

 private:
  using Pair = std::pair<std::uint32_t, std::uint32_t>;

  std::string random_text() {
    std::string text(random_.chance(0.02) ? random_.below(3 * kWindowBytes) + 8 : 64, 0);
    for (size_t at = 0; at + 8 <= text.size(); at += 997)
      std::ranges::copy(std::to_string(random_()).substr(0, 8), &text[at]);
    return text;
  }

  void begin_request() {
    const auto home = static_cast<std::uint32_t>(random_.below(kGateways));
    const auto host = static_cast<std::uint32_t>((home + 1 + random_.below(kGateways - 1)) % kGateways);
    Shard& shard = *shards_.at({{home}, mesh::packet_lane(random_.below(kShards))});
    const auto reached = shard.router.reach({host});
    if (!reached) return;
    wire::Opening opening;
    opening.set_service(std::to_string(requests.size()));
    Request& request = requests.emplace_back(Request{random_text(), random_text(), time_.now()});
    shard.ends.push_back({shard.pipes.open(reached->address, opening), request, false, request.body});
  }

  /// Returns whether it is over.
  bool step(End& end) {
    Request& request = end.request;
    end.unsent.remove_prefix(end.pipe->write(end.unsent));
    if (random_.chance(0.3)) return false;  // a slow reader
    std::array<char, 16384> bytes;
    while (const size_t count = end.pipe->read(bytes)) end.received.append(bytes.data(), count);
    EXPECT_TRUE((end.is_host ? request.body : request.answer).starts_with(end.received));
    if (!end.is_host) {
      if (end.pipe->is_finished()) {
        EXPECT_EQ(end.received.size(), request.answer.size());
        request.told = Request::Told::answer;
      } else if (end.pipe->is_closed()) {
        request.told = end.pipe->refusal().empty() ? Request::Told::unknown : Request::Told::not_run;
      }
      return request.told != Request::Told::nothing;
    }
    if (end.pipe->is_closed()) return true;
    if (end.is_answering) {
      if (end.unsent.empty()) end.pipe->finish();
      return end.unsent.empty();
    }
    if (random_.chance(0.05)) {
      end.pipe->close("over_cap");
      return true;
    }
    if (end.received.size() == request.body.size()) {
      ++request.runs;
      end.is_answering = true;
      end.unsent = request.answer;
    }
    return false;
  }

  void turn(Address self, Shard& shard) {
    for (auto& [address, peer] : shard.mesh.lanes) {
      const bool is_silent = time_.now() < silent_until_[std::minmax(self.node.value, address.node.value)];
      if (!is_silent) peer.last_heard = time_.now();
      peer.reachable = time_.now() - peer.last_heard < 1s;
      auto& messages = shards_.at(address)->mesh.in_flight[self];
      for (; !is_silent && !messages.empty() && messages.front().first <= time_.now(); messages.pop_front())
        shard.mesh.receive(peer, messages.front().second);
    }
    shard.router.tick(time_.now());
    if (random_.chance(0.3)) return;
    for (const wire::Parcel& parcel : std::exchange(shard.inbox, {})) {
      shard.pipes.receive(parcel, [&](std::unique_ptr<Pipe> pipe, const wire::Opening& opening) {
        shard.ends.push_back({std::move(pipe), requests.at(std::stoul(opening.service())), true});
      });
    }
    shard.ends.remove_if([this](End& end) { return step(end); });
    if (random_.chance(0.3)) return;
    for (wire::Parcel& parcel : shard.pipes.take_parcels()) shard.router.send(std::move(parcel));
  }

  void restart(std::uint32_t id) {
    for (size_t index = 0; index < kShards; ++index) restart(id, index);
  }

  void restart(std::uint32_t id, size_t index) {
    const Address address{{id}, mesh::packet_lane(index)};
    std::unique_ptr<Shard>& shard = shards_[address];
    if (shard) {
      for (const End& end : shard->ends) {
        if (!end.is_host) end.request.told = Request::Told::home_died;
      }
    }
    shard.reset();
    shard = std::make_unique<Shard>(post_, address.node, index, random_());
    shard->mesh.now = [this] { return time_.now(); };
    for (const auto& [other, unused] : shards_) {
      if (other.node != address.node) renew(address, other);
    }
  }

  void renew(Address one, Address other) {
    for (const auto& [self, peer] : {std::pair(one, other), std::pair(other, one)}) {
      Mesh& mesh = shards_.at(self)->mesh;
      mesh.in_flight.erase(peer);
      mesh::Peer& lane = mesh.lanes[peer] = shards_.at(peer)->mesh.as_peer();
      lane.lane = peer.lane;
      lane.packet_lanes = kShards;
      lane.last_heard = time_.now();
      mesh.begin_lane(lane);
    }
  }

  void renew_session(std::uint32_t one, std::uint32_t other) {
    for (size_t pair = 0; pair < kShards * kShards; ++pair)
      renew({{one}, mesh::packet_lane(pair / kShards)}, {{other}, mesh::packet_lane(pair % kShards)});
  }

  void inject_fault() {
    const auto id = static_cast<std::uint32_t>(random_.below(kGateways));
    const std::uint32_t other = (id + 1) % kGateways;
    switch (random_.below(4)) {
      case 0:
        return restart(id);
      case 1:
        return renew_session(id, other);
      case 2:
        silent_until_[std::minmax(id, other)] = time_.now() + from_seconds(random_.uniform(0, 3));
        return;
      default:
        return restart(id, random_.below(kShards));
    }
  }

  Random random_;
  test::VirtualTime time_;
  flows::PaperMesh::Post post_;
  std::map<Address, std::unique_ptr<Shard>> shards_;
  std::map<Pair, Instant> silent_until_;
};

TEST(DetourSimulation, WithoutFaultsNothingIsInDoubt) {
  World world(1);
  world.run(10s, 0, true);
  world.run(3s, 0, false);
  for (const Request& request : world.requests)
    EXPECT_EQ(request.told, request.runs == 1 ? Request::Told::answer : Request::Told::not_run);
  EXPECT_EQ(world.open_ends(), 0);
}

TEST(DetourSimulation, WhateverFailsEachRequestRunsAtMostOnceAndItsClientIsToldTheTruth) {
  std::map<std::pair<Request::Told, int>, size_t> seen;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    world.run(15s, 1.5, true);
    world.run(6s, 0, false);
    ASSERT_EQ(world.open_ends(), 0);
    for (const Request& request : world.requests) ++seen[{request.told, request.runs}];
  }
  using enum Request::Told;
  const std::vector<std::pair<Request::Told, int>> truthful = {{answer, 1},  {not_run, 0},   {unknown, 0},
                                                               {unknown, 1}, {home_died, 0}, {home_died, 1}};
  for (const auto& outcome : truthful) EXPECT_GT(seen[outcome], 100);
  EXPECT_EQ(seen.size(), truthful.size());
}

TEST(DetourSimulation, BothEndsGiveUpOnASilentGatewayWithinTwoSeconds) {
  World world(2);
  world.run(2s, 0, true);
  for (std::uint32_t id = 0; id < kGateways; ++id) world.silence(id);
  world.run(1400ms, 0, true);
  EXPECT_GT(world.open_ends(), 50);
  world.run(400ms, 0, true);
  EXPECT_EQ(world.open_ends(), 0);
}

TEST(Pipe, AWriterWaitsForItsReader) {
  Pipes home(1);
  Pipes host(100);
  const auto writer = home.open(7, {});
  std::unique_ptr<Pipe> reader;
  const auto exchange = [&] {
    for (const wire::Parcel& parcel : home.take_parcels())
      host.receive(parcel,
                   [&](std::unique_ptr<Pipe> pipe, const wire::Opening&) { reader = std::move(pipe); });
    for (const wire::Parcel& parcel : host.take_parcels()) home.receive(parcel, nullptr);
  };
  std::string bytes(2 * kWindowBytes, 'x');
  EXPECT_EQ(writer->write(bytes), kWindowBytes);
  exchange();
  EXPECT_EQ(writer->write(bytes), 0);
  EXPECT_EQ(reader->read(std::span(bytes).first(kWindowBytes / 2)), kWindowBytes / 2);
  exchange();
  EXPECT_EQ(writer->write(bytes), kWindowBytes / 2);
}

TEST(Pipe, BytesBehindAGapAreNeverRead) {
  Pipes home(1);
  Pipes host(100);
  const auto writer = home.open(7, {});
  std::unique_ptr<Pipe> reader;
  for (const std::string_view part : {"pay 1", "0 cents to A, and 9", "0 EUR to B"}) {
    writer->write(part);
    const wire::Parcel parcel = home.take_parcels().at(0);
    if (part.find('A') == std::string_view::npos)
      host.receive(parcel,
                   [&](std::unique_ptr<Pipe> pipe, const wire::Opening&) { reader = std::move(pipe); });
  }
  std::array<char, 100> bytes;
  EXPECT_EQ(std::string_view(bytes.data(), reader->read(bytes)), "pay 1");
  EXPECT_TRUE(reader->is_closed());
  EXPECT_FALSE(reader->is_finished());
}

}  // namespace
}  // namespace seawall::detour

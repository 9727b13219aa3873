// The real pipes and routers of three gateways on virtual time, while workers and gateways die, sessions end
// and paths fall silent. Homes and hosts do with a pipe what src/proxy/worker does.
#include <gtest/gtest.h>

#include <list>

#include "base/random.hpp"
#include "detour/router.hpp"
#include "tests/flows/paper_mesh.hpp"
#include "tests/support/virtual_time.hpp"

namespace seawall::detour {
namespace {

constexpr std::uint32_t kGateways = 3;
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

struct Worker {
  explicit Worker(std::uint64_t first_id) : pipes(first_id) {}

  Pipes pipes;
  std::list<End> ends;
  std::vector<wire::Parcel> inbox;
  std::vector<wire::Parcel> outbox;  // on its way to the main process
};

class Mesh : public flows::PaperMesh {
 public:
  using PaperMesh::PaperMesh;

  void send_message(mesh::NodeId to, mesh::Topic, ByteView payload) override {
    if (sessions.contains(to))
      in_flight[to].emplace_back(now() + kOneWay, Bytes(payload.begin(), payload.end()));
  }
  void on_receive(mesh::Topic, Handler handler) override { receive = std::move(handler); }
  void on_session(SessionHandler handler) override { begin_session = std::move(handler); }

  std::function<Instant()> now;
  Handler receive;
  SessionHandler begin_session;
  std::map<mesh::NodeId, std::deque<std::pair<Instant, Bytes>>> in_flight;
};

struct Gateway {
  Gateway(flows::PaperMesh::Post& post, std::uint32_t id)
      : mesh(post, {.id = {id}, .role = config::Role::gateway}, {}) {}

  Mesh mesh;
  std::map<Router::WorkerId, Worker> workers;
  Router::WorkerId last_hired = 0;
  Router router{mesh,
                {.deliver =
                     [this](Router::WorkerId id, wire::Parcel parcel) {
                       if (workers.contains(id)) workers.at(id).inbox.push_back(std::move(parcel));
                     },
                 .choose_host = [this] { return std::optional(workers.rbegin()->first); }}};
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
      for (auto& gateway : gateways_) turn(*gateway);
    }
  }

  /// For good.
  void silence(std::uint32_t id) {
    for (std::uint32_t other = 0; other < kGateways; ++other)
      silent_until_[std::minmax(id, other)] = Instant::max();
  }

  [[nodiscard]] size_t open_ends() const {
    size_t count = 0;
    for (const auto& gateway : gateways_) {
      for (const auto& [id, worker] : gateway->workers) count += worker.ends.size();
    }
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
    Gateway& gateway = *gateways_[home];
    if (!gateway.router.reach({host})) return;
    Worker& worker = std::next(gateway.workers.begin(), random_.chance(0.5) ? 1 : 0)->second;
    wire::Opening opening;
    opening.set_service(std::to_string(requests.size()));
    Request& request = requests.emplace_back(Request{random_text(), random_text(), time_.now()});
    worker.ends.push_back({worker.pipes.open(host, opening), request, false, request.body});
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

  void turn(Gateway& gateway) {
    const mesh::NodeId self = gateway.mesh.self();
    for (auto& [id, peer] : gateway.mesh.sessions) {
      const bool is_silent = time_.now() < silent_until_[std::minmax(self.value, id.value)];
      if (!is_silent) peer.last_heard = time_.now();
      peer.reachable = time_.now() - peer.last_heard < 1s;
      auto& messages = gateways_[id.value]->mesh.in_flight[self];
      for (; !is_silent && !messages.empty() && messages.front().first <= time_.now(); messages.pop_front())
        gateway.mesh.receive(peer, messages.front().second);
    }
    gateway.router.tick(time_.now());
    for (auto& [id, worker] : gateway.workers) {
      if (random_.chance(0.7)) {
        for (wire::Parcel& parcel : std::exchange(worker.outbox, {}))
          gateway.router.send(id, std::move(parcel));
      }
      if (random_.chance(0.3)) continue;
      for (const wire::Parcel& parcel : std::exchange(worker.inbox, {})) {
        worker.pipes.receive(parcel, [&](std::unique_ptr<Pipe> pipe, const wire::Opening& opening) {
          worker.ends.push_back({std::move(pipe), requests.at(std::stoul(opening.service())), true});
        });
      }
      worker.ends.remove_if([this](End& end) { return step(end); });
      std::ranges::move(worker.pipes.take_parcels(), std::back_inserter(worker.outbox));
    }
  }

  static void abandon(const Worker& worker) {
    for (const End& end : worker.ends) {
      if (!end.is_host) end.request.told = Request::Told::home_died;
    }
  }

  void hire(Gateway& gateway) { gateway.workers.try_emplace(++gateway.last_hired, random_()); }

  void restart(std::uint32_t id) {
    if (gateways_[id]) {
      for (const auto& [number, worker] : gateways_[id]->workers) abandon(worker);
    }
    gateways_[id].reset();
    gateways_[id] = std::make_unique<Gateway>(post_, id);
    gateways_[id]->mesh.now = [this] { return time_.now(); };
    for (int i = 0; i < 2; ++i) hire(*gateways_[id]);
    for (std::uint32_t other = 0; other < kGateways; ++other) {
      if (other != id && gateways_[other]) renew_session(id, other);
    }
  }

  void renew_session(std::uint32_t one, std::uint32_t other) {
    for (const auto& [self, peer] : {Pair(one, other), Pair(other, one)}) {
      Mesh& mesh = gateways_[self]->mesh;
      mesh.in_flight.erase({peer});
      mesh.begin_session(mesh.sessions[{peer}] = gateways_[peer]->mesh.as_peer());
      mesh.sessions[{peer}].last_heard = time_.now();
    }
  }

  void inject_fault() {
    const auto id = static_cast<std::uint32_t>(random_.below(kGateways));
    const std::uint32_t other = (id + 1) % kGateways;
    Gateway& gateway = *gateways_[id];
    switch (random_.below(4)) {
      case 0:
        return restart(id);
      case 1:
        return renew_session(id, other);
      case 2:
        silent_until_[std::minmax(id, other)] = time_.now() + from_seconds(random_.uniform(0, 3));
        return;
      default:
        const auto dead =
            gateway.workers.extract(std::next(gateway.workers.begin(), random_.chance(0.5) ? 1 : 0));
        abandon(dead.mapped());
        gateway.router.on_death(dead.key());
        hire(gateway);
    }
  }

  Random random_;
  test::VirtualTime time_;
  flows::PaperMesh::Post post_;
  std::array<std::unique_ptr<Gateway>, kGateways> gateways_;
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

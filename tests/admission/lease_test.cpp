#include "admission/cap/lease.hpp"

#include <gtest/gtest.h>

#include "admission/cap/inheritance.hpp"
#include "governor.hpp"
#include "tests/support/open_bug.hpp"

namespace seawall::admission {
namespace {

constexpr std::uint32_t kCap = 240;
constexpr Duration kStep = 10ms;

/// One origin's gateways under excess demand, its application, and seven more witnesses. Node n has id n + 1.
class Origin {
 public:
  struct Node {
    bool is_frozen = false;
    bool is_supervisor_frozen = false;
    bool stops_its_clock = false;  ///< The monotonic one, while it is frozen.
    bool stops_its_wall_clock = false;
    bool is_disputed = false;
    Duration lost{};
    Duration wall_clock_lead{};
    int side = 0;  ///< Of a partition.
    std::uint64_t run = 0;
    std::optional<Witness> witness;
    std::optional<Governor> governor;
    std::optional<Lease> lease;
    Inheritance inheritance;
    int unsent = 0;
    std::multiset<Instant> answers;
  };

  explicit Origin(std::uint32_t gateways, std::uint64_t seed = 1)
      : nodes(gateways + 7), random(seed), gateways_(gateways) {
    config_.origins.push_back({.name = "ams", .cap_rps = kCap});
    for (std::uint32_t id = 1; id <= nodes.size(); ++id) {
      if (id <= gateways) config_.origins[0].gateways.push_back({{.id = {id}}, "ams"});
      if (id > gateways) config_.controllers.emplace_back().id = {id};
    }
    for (std::uint32_t index = 0; index < nodes.size(); ++index) restart(index);
  }

  void restart(std::uint32_t index) {
    Node& node = nodes[index];
    ++node.run;
    const Instant now = time_at(node);
    node.witness.emplace(config_, now);
    if (index >= gateways_) return;
    Governor& governor = node.governor.emplace(NodeId{index + 1}, config_, random(), now);
    node.lease.emplace(LeaseTerms({index + 1}, config_), *governor.memory.counts, now);
    node.inheritance = {};
    for (size_t left = node.unsent + node.answers.size(); left > 0; --left) governor.shard.take_permit({});
  }

  void run_for(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kStep) {
      while (!mail_.empty() && mail_.begin()->first <= now_) mail_.extract(mail_.begin()).mapped()();
      for (std::uint32_t index = 0; index < gateways_; ++index) {
        if (is_listening(index) && now_.time_since_epoch() % kTickPeriod == 0s) tick(index);
        Node& node = nodes[index];
        if (!node.is_frozen) serve(node);
        if (node.is_frozen && node.stops_its_clock) {
          node.lost += kStep;
          node.wall_clock_lead += node.stops_its_wall_clock ? 0s : kStep;
        }
      }
      while (!reads_.empty() && reads_.front() <= now_ - 1s) reads_.pop_front();
      fullest_second = std::max(fullest_second, reads_.size());
    }
  }

  /// Gives one gateway a mesh.toml with only those nodes.
  void keep_only(std::uint32_t index, const std::set<std::uint32_t>& kept) {
    config::MeshConfig config = config_;
    const auto is_deleted = [&](const auto& member) { return !kept.contains(member.id.value - 1); };
    std::erase_if(config.origins[0].gateways, is_deleted);
    std::erase_if(config.controllers, is_deleted);
    nodes[index].lease->reconfigure({{index + 1}, config}, now_);
    nodes[index].is_disputed = config.origins[0].gateways.size() < gateways_;
  }

  [[nodiscard]] size_t last_second() const { return reads_.size(); }
  [[nodiscard]] const Share& share(size_t index) const { return nodes[index].governor->supervisor.share(); }

  std::vector<Node> nodes;
  Random random;
  Duration answer_time = 10ms;
  Duration longest_trip = 100ms;
  bool is_application_frozen = false;
  size_t fullest_second = 0;

 private:
  [[nodiscard]] Instant time_at(const Node& node) const { return now_ - node.lost; }

  [[nodiscard]] bool is_listening(size_t index) const {
    return !nodes[index].is_frozen && !nodes[index].is_supervisor_frozen;
  }

  void send(size_t from, size_t to, std::function<void()> deliver) {
    const std::uint64_t session = nodes[from].run + nodes[to].run;
    mail_.emplace(now_ + from_seconds(random.uniform() * to_seconds(longest_trip)),
                  [=, this, deliver = std::move(deliver)] {
                    if (is_listening(to) && nodes[from].side == nodes[to].side &&
                        nodes[from].run + nodes[to].run == session)
                      deliver();
                  });
  }

  void tick(std::uint32_t index) {
    Node& node = nodes[index];
    const LeaseTerms& terms = node.lease->terms();
    const Instant now = time_at(node);
    if (node.lease->has_slept(node.wall_clock_lead)) node.inheritance = {};
    node.lease->set_disputed(node.is_disputed, now);
    Renewal renewal = node.lease->renew(now);
    node.inheritance.ask(terms, *node.witness, renewal, now);
    for (const NodeId id : terms.witnesses) {
      send(index, id.value - 1, [=, this, &node] {
        Node& other = nodes[id.value - 1];
        const Testimony testimony = other.witness->handle({index + 1}, node.run, renewal, time_at(other));
        send(id.value - 1, index, [=, this, &node] {
          node.lease->handle(id, testimony, time_at(node));
          node.inheritance.handle(id, testimony);
        });
      });
    }
    node.governor->supervisor.inherit(node.inheritance.granted_until(terms, now + 3 * kTickPeriod));
    node.governor->supervisor.set_ceiling(node.lease->ceiling(now));
    node.governor->tick(now);
  }

  // A request is read a step after it has its permit, so every freeze catches some on their way.
  void serve(Node& node) {
    Shard& shard = node.governor->shard;
    const Instant now = time_at(node);
    for (; !node.answers.empty() && *node.answers.begin() <= now_; node.answers.erase(node.answers.begin())) {
      node.governor->memory.counts->lease.note_wall_clock(node.wall_clock_lead);
      shard.mark_read({}, now);
    }
    for (; node.unsent > 0 && !is_application_frozen; --node.unsent) {
      reads_.push_back(now_);
      node.answers.insert(now_ + answer_time);
    }
    const auto on_decision = [&node](Decision decision) {
      if (decision.kind != Decision::Kind::go) return;
      ++node.unsent;
      node.governor->shard.finish({});
    };
    for (int count = 0; count < 4 && shard.waiting() < 20; ++count)
      shard.request({}, {.deadline = now + kLongWait}, on_decision, now);
    while (shard.serve_one(now)) {
    }
  }

  std::uint32_t gateways_;
  config::MeshConfig config_;
  Instant now_{1h};
  std::multimap<Instant, std::function<void()>> mail_;
  std::deque<Instant> reads_;
};

TEST(Leases, ASiblingInheritsMostOfAFrozenGatewaysShareAndGivesItBack) {
  Origin origin(2);
  origin.run_for(15s);
  origin.nodes[0].is_frozen = true;
  origin.run_for(4500ms);
  EXPECT_GE(origin.share(1).total(), 0.9 * kCap);
  origin.run_for(3s);
  EXPECT_GE(origin.last_second(), 0.85 * kCap);
  origin.nodes[0].is_frozen = false;
  origin.run_for(3s);
  EXPECT_EQ(origin.share(0).total(), kCap / 2);
  EXPECT_EQ(origin.share(1).total(), kCap / 2);
  EXPECT_LE(origin.fullest_second, kCap);
}

TEST(Leases, AGatewayThatIsCutOffKeepsOnlyWhatItDidNotBequeath) {
  Origin origin(3);
  origin.run_for(15s);
  origin.nodes[0].side = 1;
  origin.run_for(8s);
  EXPECT_LE(origin.share(0).total(), 20U);
  EXPECT_GE(origin.share(1).inherited(), 30U);
  EXPECT_GE(origin.last_second(), 0.95 * kCap);
  EXPECT_LE(origin.fullest_second, kCap);
}

TEST(Leases, SiblingsKeepTheirSharesWithAThirdOfTheNodesEachOrWithEachOtherAlone) {
  for (const std::uint32_t last_on_one_side : {1U, 4U}) {
    Origin origin(2);
    origin.run_for(5s);
    for (std::uint32_t index = 0; index <= last_on_one_side; ++index) origin.nodes[index].side = 1;
    origin.nodes[1].side = last_on_one_side == 1 ? 1 : 0;
    origin.run_for(10s);
    EXPECT_EQ(origin.share(0).total(), kCap / 2);
    EXPECT_EQ(origin.share(1).total(), kCap / 2);
  }
}

TEST(Leases, WhatLiesUnreadAtAFrozenApplicationIsNotInherited) {
  Origin origin(2);
  origin.run_for(5s);
  origin.is_application_frozen = true;
  origin.run_for(3s);
  ASSERT_GE(origin.nodes[0].unsent, 80);
  origin.nodes[0].side = 1;
  origin.run_for(8s);
  EXPECT_LE(origin.share(1).inherited() + origin.nodes[0].unsent, kCap / 2);
}

TEST(Leases, AGatewayThatWakesFromASuspensionHasNoLease) {
  Origin origin(2);
  origin.run_for(15s);
  origin.nodes[0].is_frozen = origin.nodes[0].stops_its_clock = true;
  origin.run_for(8s);
  origin.nodes[0].is_frozen = false;
  origin.nodes[0].is_supervisor_frozen = true;
  origin.run_for(5s);
  EXPECT_LE(origin.fullest_second, kCap);
}

TEST(Leases, TheFirstWitnessToAnswerEndsTheLeaseOfAGatewayWhoseClocksAllStoodStill) {
  Origin origin(2);
  origin.run_for(15s);
  Origin::Node& sleeper = origin.nodes[0];
  sleeper.is_frozen = sleeper.stops_its_clock = sleeper.stops_its_wall_clock = true;
  origin.run_for(8s);
  sleeper.is_frozen = false;
  origin.run_for(400ms);
  EXPECT_LE(origin.share(0).total() + origin.share(1).total(), kCap);
  origin.run_for(4s);
  EXPECT_EQ(origin.share(0).total(), kCap / 2);
  test::OpenBug bug("until a witness has answered, nothing tells it that time has passed");
  bug.expect_at_most("the fullest second", origin.fullest_second, kCap, 1.15 * kCap);
}

TEST(Leases, AGatewayThatIsCutOffGainsNoLeaseByDeletingTheNodesThatItMisses) {
  for (const std::set<std::uint32_t>& kept : {std::set{0U, 2U, 3U}, {0U, 1U, 2U, 3U}}) {
    Origin origin(2);
    origin.run_for(15s);
    origin.nodes[0].side = origin.nodes[2].side = 1;
    origin.run_for(8s);
    ASSERT_GT(origin.share(1).inherited(), 0U);
    origin.keep_only(0, kept);
    origin.nodes[3].side = 1;
    origin.run_for(8s);
    EXPECT_LE(origin.share(0).total(), kCap / 8);
    EXPECT_LE(origin.fullest_second, kCap);
  }
}

TEST(Leases, AWitnessGrantsNothingOnOtherTermsOrForAGatewayThatWasDeleted) {
  const Instant start{1h};
  Witness witness({}, start);
  Renewal renewal;
  renewal.set_terms(7);
  renewal.set_bequest(50);
  witness.handle({1}, 1, renewal, start);
  EXPECT_EQ(witness.grant({1}, 7, start + kLeaseTerm), 0U);
  EXPECT_EQ(witness.grant({1}, 8, start + 10s), 0U);
  EXPECT_EQ(witness.grant({1}, 7, start + 10s), 50U);
  witness.reconfigure({});
  EXPECT_EQ(witness.grant({1}, 7, start + 10s), 0U);
}

TEST(Leases, TheCapHoldsThroughRandomFaults) {
  int inheritances = 0;
  for (std::uint32_t seed = 0; seed < 24; ++seed) {
    const std::uint32_t gateways = 2 + seed % 2;
    Origin origin(gateways, seed);
    Random& random = origin.random;
    for (int round = 0; round < 30; ++round) {
      origin.answer_time = random.chance(0.3) ? 700ms : 10ms;
      origin.longest_trip = random.chance(0.2) ? 2s : 100ms;
      origin.is_application_frozen = random.chance(0.2);
      for (std::uint32_t index = 0; index < origin.nodes.size(); ++index) {
        if (random.chance(0.5)) continue;
        Origin::Node& node = origin.nodes[index];
        const double risk = index < gateways ? 0.15 : 0.04;
        node.is_frozen = random.chance(risk);
        node.is_supervisor_frozen = random.chance(risk);
        node.stops_its_clock = seed >= 12;
        node.side = random.chance(0.15) ? 1 : 0;
        if (random.chance(risk)) origin.restart(index);
      }
      origin.run_for(kStep * (random() % 600));
      for (std::uint32_t index = 0; index < gateways; ++index)
        inheritances += origin.share(index).inherited() > 0 ? 1 : 0;
    }
    EXPECT_LE(origin.fullest_second, kCap) << "seed " << seed;
  }
  EXPECT_GE(inheritances, 20);
}

}  // namespace
}  // namespace seawall::admission

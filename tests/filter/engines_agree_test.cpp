// The XDP program and the native filter are one source. This checks that they are also one behaviour.
#include <bpf/bpf.h>

#include <deque>

#include "base/random.hpp"
#include "experiments/af_xdp/batch_filter.hpp"
#include "tests/filter/rig.hpp"

namespace seawall::filter {
namespace {

using namespace example;

Bytes mutated(Bytes frame, Random& random) {
  while (random.chance(0.7)) {
    uint8_t& byte = frame[random.below(frame.size())];
    byte = random.chance(0.5) ? byte ^ 1U << random.below(8) : random.below(12);
  }
  if (random.chance(0.1)) frame.resize(sizeof(packet::EthernetHeader) + random.below(frame.size()));
  return frame;
}

// libbpf carries on if the kernel rejects the type information, but older verifiers then give up on the
// program.
TEST(Engines, TheKernelAcceptsTheProgramsTypes) {
  Rig rig(Engine::xdp);
  bpf_prog_info info{};
  uint32_t size = sizeof(info);
  ASSERT_EQ(bpf_obj_get_info_by_fd(rig.xdp().program(), &info, &size), 0);
  EXPECT_NE(info.btf_id, 0U);
}

void prepare(std::span<Rig> rigs) {
  config::MeshConfig unlimited = mesh();
  unlimited.filter.syns_per_network_per_s = unlimited.filter.handshakes_per_source_per_s = 1'000'000;
  for (Rig& rig : rigs) {
    rig.configure(unlimited);
    rig.tables().add_flow(kFlow);
    rig.tables().add_flow(kFlow6);
    rig.apply({rule_on("3fff:1:2:3::/126", rules::Action::drop),
               rule_on("3fff::/20", rules::Action::drop, {.ttl = {0, 11}}),
               rule_on("198.51.100.0/30", rules::Action::drop),
               rule_on("198.0.0.0/8", rules::Action::drop, {.ttl = {0, 11}})});
  }
}

std::vector<Bytes> seed_frames() {
  return {framed(syn()),           framed(packet::build_tcp(syn(kFlow, kWindowsOptions)), {1, 2}),
          framed(final_ack()),     framed(segment(kFlow)),
          too_big_about(kFlow),    framed(syn({kClient, kHost, 1, 22})),
          framed(syn(kFlow6)),     framed(final_ack(kFlow6)),
          framed(segment(kFlow6)), too_big_about(kFlow6)};
}

TEST(Engines, AgreeOnMutatedFrames) {
  std::array<Rig, 2> rigs = {Rig(Engine::native), Rig(Engine::xdp)};
  prepare(rigs);
  const std::vector<Bytes> seeds = seed_frames();
  Random random(1);
  std::set<Verdict> seen;
  for (int i = 0; i < 85'000; ++i) {
    const Bytes frame = mutated(seeds[i % seeds.size()], random);
    const Fate native = rigs[0].send(frame);
    const Fate kernel = rigs[1].send(frame);
    ASSERT_EQ(native.verdict, kernel.verdict) << testing::PrintToString(frame);
    ASSERT_EQ(native.output, kernel.output) << testing::PrintToString(frame);
    seen.insert(native.verdict);
  }
  EXPECT_GE(seen.size(), 14U);
}

TEST(Engines, BatchesAgreeWithSingleFrames) {
  std::array<Rig, 2> rigs = {Rig(Engine::native), Rig(Engine::native)};
  prepare(rigs);
  BatchFilter batch(rigs[1].tables().memory());
  const std::vector<Bytes> seeds = seed_frames();
  Random random(2);
  for (int round = 0; round < 500; ++round) {
    std::vector<Bytes> frames(random.below(BatchFilter::kBatch + 1));
    for (Bytes& frame : frames) frame = mutated(seeds[random.below(seeds.size())], random);
    std::vector<Bytes> copies = frames;
    const std::vector<std::span<uint8_t>> views(copies.begin(), copies.end());
    const std::span<const Judgement> results = batch.run(views, rigs[1].now);
    ASSERT_EQ(results.size(), frames.size());
    for (size_t i = 0; i < frames.size(); ++i) {
      const Fate single = rigs[0].send(frames[i]);
      ASSERT_EQ(results[i].verdict, single.verdict) << testing::PrintToString(frames[i]);
      const ByteView output =
          is_answered(single.verdict) ? packet::ip_of_frame(results[i].output) : results[i].output;
      ASSERT_THAT(single.output, testing::ElementsAreArray(output));
    }
  }
}

TEST(Engines, BatchesOnManyThreadsShareOneLimitOnAnswers) {
  Rig rig(Engine::native);
  const uint32_t limit = mesh().filter.syns_per_network_per_s;
  std::deque<BatchFilter> threads;
  for (int i = 0; i < 8; ++i) threads.emplace_back(rig.tables().memory());
  const auto count_answers = [&] {
    uint32_t answers = 0;
    for (uint32_t i = 0; i < 2 * limit; ++i) {
      packet::TcpPacket tcp = syn();
      tcp.sequence = to_nanoseconds(rig.now);
      Bytes frame = framed(tcp);
      const std::span<uint8_t> view = frame;
      answers += is_answered(threads[i % threads.size()].run({&view, 1}, rig.now)[0].verdict) ? 1 : 0;
    }
    return answers;
  };
  EXPECT_NEAR(count_answers(), limit, limit / 4.0) << "a quarter of the first burst is sampled";
  rig.now += 1s;
  EXPECT_NEAR(count_answers(), limit, 1);
}

}  // namespace
}  // namespace seawall::filter

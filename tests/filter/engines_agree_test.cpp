// The XDP program and the native filter are one source. This checks that they are also one behaviour.
#include <bpf/bpf.h>

#include "base/random.hpp"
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

TEST(Engines, AgreeOnMutatedFrames) {
  std::array<Rig, 2> rigs = {Rig(Engine::native), Rig(Engine::xdp)};
  config::MeshConfig unlimited = mesh();
  unlimited.filter.syns_per_network_per_s = unlimited.filter.handshakes_per_source_per_s = 1'000'000;
  for (Rig& rig : rigs) {
    rig.configure(unlimited);
    rig.tables().add_flow(kFlow);
    rig.apply({rule_on("198.51.100.0/30", rules::Action::drop),
               rule_on("198.0.0.0/8", rules::Action::drop, {.ttl = {0, 11}})});
  }
  const std::vector<Bytes> seeds = {
      framed(syn()),        framed(packet::build_tcp(syn(kFlow, kWindowsOptions)), {1, 2}),
      framed(final_ack()),  framed(segment(kFlow)),
      too_big_about(kFlow), framed(syn({kClient, kHost, 1, 22}))};
  Random random(1);
  std::set<Verdict> seen;
  for (int i = 0; i < 50'000; ++i) {
    const Bytes frame = mutated(seeds[i % seeds.size()], random);
    const Fate native = rigs[0].send(frame);
    const Fate kernel = rigs[1].send(frame);
    ASSERT_EQ(native.verdict, kernel.verdict) << testing::PrintToString(frame);
    ASSERT_EQ(native.output, kernel.output) << testing::PrintToString(frame);
    seen.insert(native.verdict);
  }
  EXPECT_GE(seen.size(), 14U);
}

}  // namespace
}  // namespace seawall::filter

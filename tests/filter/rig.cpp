#include "tests/filter/rig.hpp"

#include <linux/bpf.h>

#include "filter/kernel/test_run.hpp"

namespace seawall::filter {
namespace {

Fate answered(Verdict verdict, ByteView frame) {
  const ByteView ip = packet::ip_of_frame(frame);
  const auto parsed = packet::parse_ip(ip);
  EXPECT_TRUE(parsed);
  if (!parsed) return {verdict};
  const uint8_t* end = parsed->payload.data() + parsed->payload.size();
  return {verdict, {ip.data(), end}, {frame.data(), end}};
}

}  // namespace

Rig::Rig(Engine engine, rules::Capacity capacity) {
  const TableSizes sizes = {.flows = example::mesh().filter.flows, .rules = capacity, .ipv6 = true};
  if (engine == Engine::native) {
    native_ = std::make_unique<NativeFilter>(sizes);
  } else {
    xdp_ = std::make_unique<XdpFilter>(sizes);
    ring_ = std::make_unique<Ring>(xdp_->clean_ring(), [this](const Record& record, ByteView frame) {
      (is_forwarded(record.verdict) ? forwarded_ : shown)
          .assign(frame.begin() + record.ip_offset, frame.end());
    });
  }
  configure(example::mesh());
  example::open(tables());
  tables().alive_until(Instant::max());
}

void Rig::configure(const config::MeshConfig& mesh) {
  tables().configure(mesh, mesh.sites[0].machines[0], example::kMaxPacketBytes);
}

void Rig::apply(const std::vector<rules::Change>& changes) {
  tables().rules().stage(changes);
  tables().rules().commit(tables().rules().version().next());
}

Fate Rig::send(Bytes frame) {
  return native_ ? send_natively(std::move(frame)) : send_to_kernel(frame);
}

Fate Rig::send_natively(Bytes frame) {
  const Judgement judged = native_->run(frame, now);
  if (is_answered(judged.verdict)) return answered(judged.verdict, judged.output);
  return {judged.verdict, {judged.output.begin(), judged.output.end()}};
}

/// The verdict is read from the counters, so every test also checks that each frame is counted once.
Fate Rig::send_to_kernel(const Bytes& frame) {
  const TestRun run = test_run(xdp_->program(), frame);
  const LinkCounters before = std::exchange(counted_, xdp_->counters(0));
  EXPECT_EQ(counted_.offered().packets, before.offered().packets + 1);
  EXPECT_EQ(counted_.offered().bytes, before.offered().bytes + frame.size());
  const auto changed =
      std::ranges::mismatch(counted_.by_verdict, before.by_verdict, {}, &Tally::packets, &Tally::packets).in1;
  const auto verdict = static_cast<Verdict>(changed - counted_.by_verdict.begin());
  EXPECT_EQ(run.action, is_answered(verdict) ? XDP_TX : verdict == Verdict::host ? XDP_PASS : XDP_DROP);
  if (is_answered(verdict)) return answered(verdict, run.frame);
  ring_->read(1);
  return {verdict, std::exchange(forwarded_, {})};
}

}  // namespace seawall::filter

// The native filter on frames in memory.
#include <sched.h>

#include <future>

#include "bench/filter/parts.hpp"
#include "experiments/af_xdp/batch_filter.hpp"

namespace seawall::bench {
namespace {

using filter::BatchFilter;
using filter::Judgement;
using filter::NativeFilter;

using Frames = std::span<const std::span<uint8_t>>;

/// Copies each batch into fresh buffers, as a network card would, and checks each verdict.
template <class Run>
void run_flood(const Flood& flood, uint32_t first, Run run) {
  std::array<Slot, BatchFilter::kBatch> buffers;
  std::array<std::span<uint8_t>, BatchFilter::kBatch> frames;
  uint64_t wrong = 0;
  for (uint32_t done = 0; done < kFrames; done += buffers.size()) {
    const uint32_t start = (first + done) % kFrames;
    std::copy_n(&flood.frames[start], buffers.size(), buffers.begin());
    for (size_t i = 0; i < frames.size(); ++i) {
      const Slot& next = flood.frames[(start + buffers.size() + i) % kFrames];
      __builtin_prefetch(&next);
      __builtin_prefetch(&next.size);
      frames[i] = {buffers[i].bytes, buffers[i].size};
    }
    const std::span<const Judgement> results = run(frames, Clock::now());
    for (size_t i = 0; i < frames.size(); ++i) {
      wrong += is_answered(results[i].verdict) != flood.is_answered[start + i] ? 1 : 0;
    }
  }
  expect_count("wrong verdicts", wrong, 0);
}

void run_singly(const NativeFilter& filter, const Flood& flood) {
  std::array<Judgement, BatchFilter::kBatch> results;
  run_flood(flood, 0, [&](Frames frames, Instant now) {
    for (size_t i = 0; i < frames.size(); ++i) results[i] = filter.run(frames[i], now);
    return std::span(results);
  });
}

void run_batched(BatchFilter& batch, const Flood& flood, uint32_t first) {
  run_flood(flood, first, [&](Frames frames, Instant now) { return batch.run(frames, now); });
}

void check_batched_answers(NativeFilter& filter, const Flood& flood) {
  BatchFilter batch(filter.tables().memory());
  size_t next = 0;
  run_flood(flood, 0, [&](Frames frames, Instant now) {
    const std::span<const Judgement> results = batch.run(frames, now);
    for (const Judgement& result : results) {
      Slot copy = flood.frames[next++];
      if (!std::ranges::equal(filter.run({copy.bytes, copy.size}, now).output, result.output)) {
        throw Error("the batch filter's answer to frame {} differs", next - 1);
      }
    }
    return results;
  });
}

double rate_on_all_cores(NativeFilter& filter, const Flood& flood) {
  constexpr int kPasses = 16;
  cpu_set_t allowed;
  check_errno(::sched_getaffinity(0, sizeof(allowed), &allowed), "count the cores");
  const uint32_t cores = CPU_COUNT(&allowed);
  const Instant start = Clock::now();
  std::vector<std::future<void>> threads;
  threads.reserve(cores);
  for (uint32_t core = 0; core < cores; ++core) {
    const uint32_t first = kFrames / BatchFilter::kBatch / cores * core * BatchFilter::kBatch;
    threads.push_back(std::async(std::launch::async, [&, first] {
      BatchFilter batch(filter.tables().memory());
      for (int pass = 0; pass < kPasses; ++pass) run_batched(batch, flood, first);
    }));
  }
  for (auto& thread : threads) thread.get();
  return 1.0 * kFrames * kPasses * cores / to_seconds(Clock::now() - start) / 1e6;
}

}  // namespace

void measure_native(Workload& workload, Figures& figures) {
  NativeFilter filter(kFullSize);
  workload.fill(filter.tables());
  const Flood flood = workload.flood(kMissionMix);
  check_batched_answers(filter, flood);
  BatchFilter batch(filter.tables().memory());
  const auto churn = keep_changing([&](auto changes) { commit(filter.tables(), changes); });
  const auto rates =
      compare({{"batched", [&] { return rate_of(kFrames, [&] { run_batched(batch, flood, 0); }); }},
               {"one at a time", [&] { return rate_of(kFrames, [&] { run_singly(filter, flood); }); }},
               {"batched, all cores", [&] { return rate_on_all_cores(filter, flood); }}},
              "million packets/s");
  figures.at_least("native filter, million packets/s a core", rates[0], 50);
  figures.at_least("native filter, million packets/s on all cores", rates[2], 900);
}

}  // namespace seawall::bench

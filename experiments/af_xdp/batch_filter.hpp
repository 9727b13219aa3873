// The filter's three stages, each over a whole batch: one frame's cache misses overlap the work on the
// others, frames of one kind run together so that branches predict, and cookies are hashed eight at a time.
#pragma once

#include "filter/native_filter.hpp"

namespace seawall::filter {

class BatchFilter {
 public:
  static constexpr size_t kBatch = 64;

  explicit BatchFilter(const Memory& memory) : memory_(memory) {}

  /// As NativeFilter::run, for up to kBatch frames. The results are good until the next call.
  std::span<const Judgement> run(std::span<const std::span<uint8_t>> frames, Instant now);

  /// What a batch of cookies is hashed from, and to.
  struct alignas(64) Lanes {
    std::array<uint64_t, kBatch> key_low, key_high, low, high, hash;
  };

 private:
  /// Places in the batch.
  struct Queue {
    std::array<uint8_t, kBatch + 1> places;
    size_t size = 0;

    void add_if(bool wanted, size_t place) {
      places[size] = place;
      size += wanted ? 1 : 0;
    }
    [[nodiscard]] auto begin() const { return places.begin(); }
    [[nodiscard]] auto end() const { return places.begin() + size; }
  };

  void prefetch_summaries(const Queue& syns) const;
  void prefetch_prefixes(const Queue& syns) const;
  void judge(const Memory& memory, const Queue& queue);
  void answer(const Memory& memory, const Queue& syns);

  Memory memory_;
  std::array<Frame, kBatch> frames_{};
  std::array<Inspection, kBatch> seen_;
  std::array<GatewaySlot, kBatch> gateways_{};
  std::array<Judgement, kBatch> results_;
  Lanes lanes_{};
};

}  // namespace seawall::filter

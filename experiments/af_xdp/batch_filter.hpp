// The filter's three stages, each over a whole batch: one frame's cache misses overlap the work on the
// others, frames that take the same path run together so that branches predict, and cookies are hashed eight
// at a time. Only core/ decides anything. What is here chooses the order.
#pragma once

#include <memory>

#include "filter/native_filter.hpp"

namespace seawall::filter {

/// One for each thread.
class BatchFilter {
 public:
  static constexpr size_t kBatch = 128;

  explicit BatchFilter(const Memory& memory);
  ~BatchFilter();

  /// As NativeFilter::run, for up to kBatch frames. The results are good until the next call.
  std::span<const Judgement> run(std::span<const std::span<uint8_t>> frames, Instant now);

  struct Workspace;

 private:
  Memory memory_;
  std::unique_ptr<Workspace> workspace_;
};

}  // namespace seawall::filter

// The same filter as in XDP, on frames in a process's memory and on any clock.
#pragma once

#include "filter/core/decide.hpp"
#include "filter/tables/tables.hpp"

namespace seawall::filter {

struct Judgement {
  Verdict verdict = Verdict::malformed;
  packet::Flow flow;  ///< If it is answered or forwarded.
  ByteView output;    ///< Within the frame: the answer's frame, or the IP packet to forward.
};

/// All three stages. `memory` has its time.
Judgement judge_frame(const Memory& memory, std::span<uint8_t> frame);

class NativeFilter {
 public:
  explicit NativeFilter(const TableSizes& sizes);

  Tables& tables() { return tables_; }

  /// An answer overwrites the frame. Any number of threads may call this while one writes the tables.
  [[nodiscard]] Judgement run(std::span<uint8_t> frame, Instant now) const;

 private:
  NativeFilter(const TableSizes& sizes, const Geometry& geometry);

  Mapping state_;
  Mapping lines_;
  Tables tables_;
};

inline Frame frame_of(std::span<uint8_t> bytes) {
  return {bytes.data(), bytes.data() + bytes.size()};
}

}  // namespace seawall::filter

// A run's low bits are a hash of the rest and of its node. So a run that was stored long ago still shows
// whose it was.
#pragma once

#include <string>

#include "base/random.hpp"
#include "mesh/mesh.hpp"

namespace seawall::mesh {

constexpr int kRunMarkBits = 24;

inline RunId make_run(NodeId node, std::uint64_t random) {
  constexpr std::uint64_t kMark = (1U << kRunMarkBits) - 1;
  random &= ~kMark;
  return {random | (Random(random, std::to_string(node.value))() & kMark)};
}

/// False for the runs of release 0.2.0 and earlier, which were all random.
inline bool is_run_of(NodeId node, RunId run) {
  return make_run(node, run.value) == run;
}

}  // namespace seawall::mesh

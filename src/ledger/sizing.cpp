#include "ledger/sizing.hpp"

#include "ledger/membership/seating.hpp"

namespace seawall::ledger {
namespace {

// A key has a claim and an outcome of 96 bytes each, and 15 in the index. Expiry comes up to a sixteenth
// late.
constexpr double kDiskBytesPerKey = 220;
/// Its filter bits, also while their file is merged or partly expired.
constexpr double kMemoryBytesPerKey = 3.5;
constexpr double kMemtableBytes = 400e6;
/// At a low rate the memtables hold two generations, which end at least 32 times in the answers' retention.
constexpr double kMemtableBytesPerKey = 250.0 * 2 / 32;

size_t most_ranges(const Seats& seats, NodeId node) {
  const Seating seating(seats);
  size_t most = 0;
  for (const NodeId down : seats.nodes()) {
    size_t ranges = 0;
    for (Range range = 0; range < kRangeCount; ++range)
      ranges +=
          std::ranges::count(seating.place(range, [&](NodeId id) { return id == node || id != down; }), node);
    most = std::max(most, ranges);
  }
  return most;
}

}  // namespace

Sizing sizing_of(const config::MeshConfig& mesh, NodeId node) {
  double cap_rps = 0;
  for (const config::Origin& origin : mesh.origins) cap_rps += origin.cap_rps;
  const double rate = cap_rps * most_ranges(Seats(roster_of(mesh)), node) / kRangeCount;
  const double keys = rate * to_seconds(mesh.ledger.retention);
  const double answers = rate * to_seconds(mesh.ledger.answer_retention);
  return {rate, keys * kDiskBytesPerKey, answers * Sizing::kAnswerBytes,
          keys * kMemoryBytesPerKey + std::min(kMemtableBytes, answers * kMemtableBytesPerKey)};
}

}  // namespace seawall::ledger

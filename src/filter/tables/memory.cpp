#include "filter/tables/memory.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "base/random.hpp"
#include "filter/core/flow_lookup.hpp"

namespace seawall::filter {
namespace {

/// At five entries to a line of seven, a search for room fails less than once in 10^15 tries.
uint32_t lines_for(uint32_t entries) {
  return entries / 5 + 64;
}

/// A note is kept for 1.2 s, and the spare room lets 99 SYNs in 100 find a place in their line.
uint32_t deferred_syn_lines(double packets_per_s) {
  constexpr double kNotesPerPacket = 2;
  constexpr double kFewestNotes = 1 << 19;
  constexpr double kMostNotes = 128 << 20;
  return static_cast<uint32_t>(std::clamp(kNotesPerPacket * packets_per_s, kFewestNotes, kMostNotes)) /
         kNotesPerLine;
}

void* map_memory(size_t bytes, int flags, int fd) {
  void* start = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, fd, 0);
  check_errno(start == MAP_FAILED ? -1 : 0, "map the filter's tables");
  return start;
}

}  // namespace

Geometry plan_geometry(const TableSizes& sizes) {
  constexpr uint32_t kCoarseCells = 1U << 16;
  constexpr uint32_t kMostFineCells = 1U << 20;
  Geometry geometry{.secret = secret_number() | 1};
  uint32_t next = 0;
  const auto take = [&next](uint32_t count) { return Region{std::exchange(next, next + count), count}; };

  geometry.coarse_summary = take(kCoarseCells / SideLayout::kCoarseCellsPerLine);
  geometry.fine_summary =
      take(std::bit_ceil(std::clamp(sizes.rules.rules, SideLayout::kFineCellsPerLine, kMostFineCells)) /
           SideLayout::kFineCellsPerLine);
  geometry.prefixes = take(lines_for(sizes.rules.rules));
  geometry.details = take(sizes.rules.detailed_rules / kDetailsPerLine + 1);
  if (sizes.ipv6) {
    geometry.ipv6_lengths = take(1);
    geometry.sieve = take(2 * geometry.fine_summary.count);
    geometry.names = take(sizes.rules.rules / 2 + 64);
  }
  const uint32_t side_lines = std::exchange(next, 0);

  geometry.sketch_shift = sizes.doubled ? 1 : 0;
  geometry.flows = take(lines_for(sizes.flows) << geometry.sketch_shift);
  geometry.flow_sketches = take(lines_for(sizes.flows) / FlowSketch::kPerLine + 1);
  geometry.atlas = take(Atlas::kWords / Atlas::kWordsPerLine);
  geometry.deferred_syns = take(deferred_syn_lines(sizes.packets_per_s));
  geometry.rule_meters = take(sizes.rules.detailed_rules / std::size(Line{}.words) + 1);
  geometry.rule_sides[0] = take(side_lines);
  geometry.rule_sides[1] = take(side_lines);
  return geometry;
}

Memory lay_out(const Mapping& state, const Mapping& lines, const Geometry& geometry) {
  const Memory memory(state.as<State>().front(), lines.as<Line>());
  memory.state().geometry = geometry;
  return memory;
}

Mapping::Mapping(size_t bytes) : start_(map_memory(bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1)), bytes_(bytes) {
  ::madvise(start_, bytes_, MADV_HUGEPAGE);
}

Mapping::Mapping(int fd, size_t bytes) : start_(map_memory(bytes, MAP_SHARED, fd)), bytes_(bytes) {}

Mapping::~Mapping() {
  ::munmap(start_, bytes_);
}

}  // namespace seawall::filter

// Whether a flow is known. tables/flow_writer.hpp keeps the tables.
//
// A flood's segments belong to no flow, and the table is too large for any cache. So each of its lines, or
// each pair in a doubled table, has a 32-bit sketch, a Bloom filter of the flows whose home it is. The
// sketches turn away 19 of 20 strangers when the table holds `TableSizes::flows`.
#pragma once

#include "filter/core/line_table.hpp"

namespace seawall::filter {

/// The flow table's entry, which is all key.
constexpr uint64_t flow_entry(const Geometry& /*geometry*/, const packet::Ipv4Flow& flow,
                              uint32_t service_index) {
  return uint64_t{flow.client} << 32 | uint32_t{flow.client_port} << 16 | (service_index + 1);
}

/// For IPv6 it is 63 bits of a keyed hash, and a bit that no IPv4 entry has. Among 4 million flows, one new
/// flow in 2 million million shares another's entry.
inline uint64_t flow_entry(const Geometry& geometry, const packet::Flow& flow, uint32_t service_index) {
  const uint64_t rest = uint32_t{flow.client_port} << 16 | service_index;
  const uint64_t network = scatter(geometry.secret, scatter(geometry.secret, flow.client.high) + rest);
  return scatter(geometry.secret, network + flow.client.low) | 0x8000;
}

/// A flow's place in the sketches.
class FlowSketch {
 public:
  static constexpr uint32_t kPerLine = 16;

  FlowSketch(const Geometry& geometry, uint64_t entry)
      : probe_(geometry.secret, entry),
        home_(probe_.line({0, geometry.flows.count})),
        index_(home_ >> geometry.sketch_shift),
        line_(geometry.flow_sketches.first + index_ / kPerLine) {}

  /// Which line of the flow table is its home.
  [[nodiscard]] uint32_t home() const { return home_; }
  [[nodiscard]] uint32_t line() const { return line_; }
  [[nodiscard]] uint32_t& cell(Line& line) const { return line.flow_sketches[index_ % kPerLine]; }
  [[nodiscard]] uint32_t bits() const {
    const uint32_t spare = probe_.spare_bits();
    return 1U << (spare & 31) | 1U << (spare >> 5 & 31) | 1U << (spare >> 10 & 31);
  }

 private:
  Probe probe_;
  uint32_t home_;
  uint32_t index_;
  uint32_t line_;
};

template <class Memory>
bool may_hold_flow(const Memory& memory, uint64_t entry) {
  const FlowSketch sketch(memory.state().geometry, entry);
  Line* line = memory.line(sketch.line());
  return line != nullptr && (load(sketch.cell(*line)) & sketch.bits()) == sketch.bits();
}

template <class Memory>
bool holds_flow(const Memory& memory, uint64_t entry) {
  return may_hold_flow(memory, entry) &&
         find_entry<0>(memory, memory.state().geometry.flows, entry, kWholeEntry) != 0;
}

}  // namespace seawall::filter

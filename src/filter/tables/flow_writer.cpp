#include "filter/tables/flow_writer.hpp"

namespace seawall::filter {

FlowWriter::FlowWriter(Memory memory, uint32_t capacity)
    : memory_(memory), table_(memory, geometry().flows, {}), capacity_(capacity) {}

bool FlowWriter::add(uint64_t entry) {
  const FlowSketch sketch(geometry(), entry);
  __builtin_prefetch(&cell(sketch), 1);
  if (table_.find(entry).entry != 0) return true;
  const auto line = size_ < capacity_ ? table_.insert(entry) : std::nullopt;
  if (!line) return false;
  if (*line != geometry().flows.first + sketch.home()) displaced_.emplace(sketch.home(), entry);
  store(cell(sketch), cell(sketch) | sketch.bits());
  ++size_;
  return true;
}

void FlowWriter::remove(uint64_t entry) {
  const FlowSketch sketch(geometry(), entry);
  __builtin_prefetch(&cell(sketch), 1);
  const auto place = table_.find(entry);
  if (place.entry == 0) return;
  table_.erase(place);
  if (place.line != geometry().flows.first + sketch.home()) displaced_.erase({sketch.home(), entry});
  const uint32_t sharing = 1U << geometry().sketch_shift;
  uint32_t bits = 0;
  for (uint32_t other = 0; other < sharing; ++other) bits |= bits_of_flows_from(sketch.home() ^ other);
  store(cell(sketch), bits);
  --size_;
}

void FlowWriter::prefetch(uint64_t entry) const {
  const FlowSketch sketch(geometry(), entry);
  __builtin_prefetch(&cell(sketch), 1);
  for (uint32_t other = 0; other < 1U << geometry().sketch_shift; ++other)
    __builtin_prefetch(&memory_.lines(geometry().flows)[sketch.home() ^ other], 1);
}

uint32_t FlowWriter::bits_of_flows_from(uint32_t home) const {
  const Line& line = memory_.lines(geometry().flows)[home];
  uint32_t bits = 0;
  const auto include = [&](uint64_t entry) {
    const FlowSketch sketch(geometry(), entry);
    if (entry != 0 && sketch.home() == home) bits |= sketch.bits();
  };
  for (const uint64_t entry : std::span(line.words).first(kLineSlots)) include(entry);
  if (line.words[kPassedWord] == 0) return bits;
  for (auto away = displaced_.lower_bound({home, 0}); away != displaced_.end() && away->first == home;
       ++away) {
    include(away->second);
  }
  return bits;
}

}  // namespace seawall::filter

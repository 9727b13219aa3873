#include "filter/native_filter.hpp"

namespace seawall::filter {

NativeFilter::NativeFilter(const TableSizes& sizes) : NativeFilter(sizes, plan_geometry(sizes)) {}

NativeFilter::NativeFilter(const TableSizes& sizes, const Geometry& geometry)
    : state_(sizeof(State)),
      lines_(line_count(geometry) * sizeof(Line)),
      tables_(lay_out(state_, lines_, geometry), sizes) {}

Judgement NativeFilter::run(std::span<uint8_t> frame, Instant now) const {
  const Memory memory = tables_.memory().at(now);
  const Frame view = frame_of(frame);
  Inspection seen;
  inspect(memory, view, seen);
  const Decision decision = Judge(memory, view, seen).decide();
  Judgement result = {.verdict = decision.verdict, .flow = widen(seen.flow)};
  if (is_forwarded(result.verdict)) result.output = frame.subspan(seen.ip_offset, seen.ip_bytes);
  if (is_answered(result.verdict)) {
    result.output = frame.first(answer_syn(memory, view, seen, decision.verdict, decision.gateway));
  }
  return result;
}

}  // namespace seawall::filter

#include "filter/native_filter.hpp"

namespace seawall::filter {
namespace {

template <class AnyAddress>
Judgement conclude(const Memory& memory, std::span<uint8_t> frame, const Inspection<AnyAddress>& seen) {
  const Frame view = frame_of(frame);
  const Decision decision = Judge(memory, view, seen).decide();
  Judgement result = {.verdict = decision.verdict, .flow = widen(seen.flow)};
  if (is_forwarded(result.verdict)) result.output = frame.subspan(seen.ip_offset, seen.ip_bytes);
  if (is_answered(result.verdict)) {
    result.output = frame.first(answer_syn(memory, view, seen, decision.verdict, decision.gateway));
  }
  return result;
}

}  // namespace

NativeFilter::NativeFilter(const TableSizes& sizes) : NativeFilter(sizes, plan_geometry(sizes)) {}

NativeFilter::NativeFilter(const TableSizes& sizes, const Geometry& geometry)
    : state_(sizeof(State)),
      lines_(line_count(geometry) * sizeof(Line)),
      tables_(lay_out(state_, lines_, geometry), sizes) {}

Judgement NativeFilter::run(std::span<uint8_t> frame, Instant now) const {
  return judge_frame(tables_.memory().at(now), frame);
}

Judgement judge_frame(const Memory& memory, std::span<uint8_t> frame) {
  Inspection<uint32_t> seen;
  inspect(memory, frame_of(frame), seen);
  if (!seen.is_other_family) return conclude(memory, frame, seen);
  Inspection<Address> ipv6;
  inspect(memory, frame_of(frame), seen.ip_offset, ipv6);
  return conclude(memory, frame, ipv6);
}

}  // namespace seawall::filter

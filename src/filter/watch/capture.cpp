#include "filter/watch/capture.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "base/error.hpp"
#include "filter/tables/policy.hpp"

namespace seawall::filter {

static_assert(kVerdictCount <= 32);

void CaptureRequest::check() const {
  if (packets < 1 || packets > kMaxPackets) {
    throw InputError("a capture holds from 1 to {} packets", kMaxPackets);
  }
  if (duration <= 0s || duration > kMaxDuration) {
    throw InputError("a capture lasts more than 0 and at most {} seconds", to_seconds(kMaxDuration));
  }
  if (snap_bytes < sizeof(packet::EthernetHeader) || snap_bytes > kMaxSampledBytes) {
    throw InputError("a capture keeps from {} to {} bytes of each frame", sizeof(packet::EthernetHeader),
                     kMaxSampledBytes);
  }
}

uint32_t verdicts_named(std::string_view name) {
  const std::string wanted = absl::StrReplaceAll(absl::AsciiStrToLower(std::string(name)), {{"-", "_"}});
  uint32_t bits = 0;
  std::string known = "dropped, answered, forwarded";
  for (uint32_t index = 0; index < kVerdictCount; ++index) {
    const auto verdict = static_cast<Verdict>(index);
    known += fmt::format(", {}", name_of(verdict));
    if (wanted == name_of(verdict) || (wanted == "dropped" && is_dropped(verdict)) ||
        (wanted == "answered" && is_answered(verdict)) || (wanted == "forwarded" && is_forwarded(verdict))) {
      bits |= 1U << index;
    }
  }
  if (bits == 0) throw InputError("there is no verdict \"{}\": choose from {}", name, known);
  return bits;
}

Capture::Capture(Sampling& sampling, const CaptureRequest& request, Instant now)
    : sampling_(sampling), request_(request), start_(now) {
  sampling.capture_verdicts = request.verdicts;
  sampling.capture_bytes = request.snap_bytes;
  sampling.capture_source = request.source == Prefix() ? Masked<Address>{} : masked(request.source);
  advance(now);
}

void Capture::add(const Record& record, ByteView bytes) {
  const Instant time{std::chrono::nanoseconds(record.time_ns)};
  if (is_done_ || time < start_ || frames_.size() == request_.packets) return;
  frames_.push_back({time, record.link, record.verdict, record.frame_bytes, {bytes.begin(), bytes.end()}});
}

void Capture::advance(Instant now) {
  if (frames_.size() == request_.packets || now >= start_ + request_.duration) stop();
  if (is_done_) return;
  const uint32_t record_bytes =
      request_.snap_bytes <= kShortSampleBytes ? kShortSampleBytes : kMaxSampledBytes;
  const size_t room = kSampleRingBytes * 3 / 4 / (sizeof(Record) + record_bytes);
  store(sampling_.capture_left, std::min(request_.packets - frames_.size(), room));
}

void Capture::stop() {
  if (!std::exchange(is_done_, true)) store(sampling_.capture_left, 0);
}

}  // namespace seawall::filter

// What the filter can decide about a frame. Every verdict has a counter on every link. Freestanding.
#pragma once

#include <stdint.h>

namespace seawall::filter {

enum class Verdict : uint8_t {
  // Passed to the host's own network stack.
  host,
  // Answered on the spot.
  syn_answered,
  syn_refused,
  // Handed to the daemon.
  handshake,
  established,
  too_big,
  // Dropped.
  malformed,
  not_for_us,
  bad_source,
  fragment,
  extension_header,
  wrong_protocol,
  closed_port,
  bad_flags,
  unknown_flow,
  oversized,
  rule_drop,
  rule_limit,
  syn_limit,
  handshake_limit,
  flow_limit,
  source_limit,
  host_limit,
  rules_busy,
  no_gateway,
  no_lease,
  daemon_silent,
  daemon_busy,
};
constexpr uint32_t kVerdictCount = static_cast<uint32_t>(Verdict::daemon_busy) + 1;

constexpr bool is_answered(Verdict verdict) {
  return verdict == Verdict::syn_answered || verdict == Verdict::syn_refused;
}

constexpr bool is_forwarded(Verdict verdict) {
  return verdict >= Verdict::handshake && verdict <= Verdict::too_big;
}

constexpr bool is_dropped(Verdict verdict) {
  return verdict >= Verdict::malformed;
}

/// Whether count-only mode lets the packet through instead.
constexpr bool is_waivable(Verdict verdict) {
  return verdict >= Verdict::rule_drop && verdict <= Verdict::host_limit;
}

/// As in metrics, captures and docs/reference/metrics.md.
const char* name_of(Verdict verdict);

}  // namespace seawall::filter

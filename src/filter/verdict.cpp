#include "filter/verdict.hpp"

#include <array>

namespace seawall::filter {

const char* name_of(Verdict verdict) {
  static constexpr std::array kNames = {
      "host",        "syn_answered",    "syn_refused",   "handshake",    "established",      "too_big",
      "malformed",   "not_for_us",      "bad_source",    "fragment",     "extension_header", "wrong_protocol",
      "closed_port", "bad_flags",       "unknown_flow",  "oversized",    "rule_drop",        "rule_limit",
      "syn_limit",   "handshake_limit", "flow_limit",    "source_limit", "host_limit",       "rules_busy",
      "no_gateway",  "no_lease",        "daemon_silent", "daemon_busy"};
  static_assert(kNames.size() == kVerdictCount);
  return kNames.at(static_cast<std::size_t>(verdict));
}

}  // namespace seawall::filter

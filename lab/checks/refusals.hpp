// The parts of promise 3 that concern single clients. cap.cpp has those that concern whole origins.
#pragma once

#include "lab/checks/findings.hpp"
#include "lab/checks/live_caps.hpp"

namespace seawall::lab::checks {

/// Excess is refused in so many words, in time, and nothing else is.
report::Refusals check_refusals(const Run& run, const LiveCaps& caps, Findings& findings);
/// Returns how many clean clients' addresses were banned.
std::uint64_t check_bans(const Run& run, Findings& findings);

}  // namespace seawall::lab::checks

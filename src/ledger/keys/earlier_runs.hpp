// A gateway that starts again proves that an earlier run has ended only if it has taken that run's place on
// the same host. On another host, the first may be merely cut off, with requests in its send queues.
#pragma once

#include <set>
#include <string_view>

#include "base/files.hpp"

namespace seawall::ledger {

/// Notes `run` in the folder. Returns the last that were noted in this very folder, not in one that it is a
/// copy of, and under the same address. A note that is lost only leaves a run in doubt.
std::set<std::uint64_t> follow_earlier_runs(const Path& folder, std::string_view address, std::uint64_t run);

}  // namespace seawall::ledger

// How things stand for clients, in the words that `seawall status` and the dashboard both lead with.
#pragma once

#include "attacks/history.hpp"

namespace seawall::attacks {

/// The "traffic" section of GET /v1/status. Its "troubles" are empty only if all is calm.
Json describe_traffic(const Sample& sample, const History& history = {});

}  // namespace seawall::attacks

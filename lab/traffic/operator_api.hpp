// The lab writes and reads rules as any operator's program would: over HTTPS, with a writer's certificate.
#pragma once

#include "lab/traffic/ban_watch.hpp"
#include "lab/traffic/rule_churn.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// Each is for use by one thread alone.
PostChanges connect_to_controllers(const Stage& stage);
Get read_from_controllers(const Stage& stage);

}  // namespace seawall::lab::traffic

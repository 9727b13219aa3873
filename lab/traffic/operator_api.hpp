// The lab writes rules as any operator's program would: over HTTPS, with a writer's certificate.
#pragma once

#include "lab/traffic/rule_churn.hpp"
#include "lab/traffic/stage.hpp"

namespace seawall::lab::traffic {

/// For use by the calling thread alone.
PostChanges connect_to_controllers(const Stage& stage);

}  // namespace seawall::lab::traffic

#pragma once

#include "admission/supervisor_end.hpp"
#include "proxy/health.hpp"

namespace seawall::gateway {

/// Gives health checks their permits. They belong to no service, so that no service's own limits hold them
/// back.
proxy::HealthChecks::Cap cap_for_health_checks(admission::SupervisorEnd& admission, size_t services);

}  // namespace seawall::gateway

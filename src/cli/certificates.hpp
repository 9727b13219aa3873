// What `seawall status` says of the certificates that gateways serve.
#pragma once

#include "cli/context.hpp"

namespace seawall::cli {

/// Empty unless a service's certificate differs between gateways, or is overdue for renewal.
Table describe_certificates(const http::Json& mesh);

}  // namespace seawall::cli

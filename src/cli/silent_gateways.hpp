#pragma once

#include "cli/commands.hpp"

namespace seawall::cli {

/// From the mesh's status: a line for each gateway whose claims have outlasted the ledger's retention.
Table describe_silent_gateways(const http::Json& mesh);

}  // namespace seawall::cli

#pragma once

#include "http/api.hpp"

namespace seawall::controller {

/// Serves the dashboard's files, which are built into the program. The page reads the API like any client.
void serve_dashboard(http::Router& router);

}  // namespace seawall::controller

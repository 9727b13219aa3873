// `seawall top --by`: the routes, agents, accounts or other traits that the gateways are asked for most.
#pragma once

#include "cli/context.hpp"

namespace seawall::cli {

/// What `--by` takes.
std::vector<std::string> rankable_traits();
void show_top_requests(Context& context, const std::string& by, int count);

}  // namespace seawall::cli

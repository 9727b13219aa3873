// What clients got, as `seawall status` and `seawall attacks` print it.
#pragma once

#include "attacks/sample.hpp"
#include "cli/context.hpp"

namespace seawall::cli {

std::string answered_share(const attacks::Experience& got);
/// `unit` is "/S" for rates, and empty for totals.
Table describe_services(const std::map<std::string, attacks::Experience>& services, const std::string& unit);

}  // namespace seawall::cli

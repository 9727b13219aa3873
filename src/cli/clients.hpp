// What clients got, as `seawall status` and `seawall attacks` print it.
#pragma once

#include "attacks/sample.hpp"
#include "cli/context.hpp"

namespace seawall::cli {

std::string answered_share(const attacks::Experience& got);
/// `unit` is "/S" for rates, and empty for totals.
Table describe_services(const std::map<std::string, attacks::Experience>& services, const std::string& unit);

/// A flood's traits, whose requests are being refused, and a rule to paste.
std::vector<Table> describe_signature(const attacks::Signature& signature);
/// A client's text can be long, so it comes last, in `more`.
Row rate_headings(const Row& more);
Row rate_row(const attacks::RequestRates& rates, const Row& more);
std::string shown_value(const std::string& value);

}  // namespace seawall::cli

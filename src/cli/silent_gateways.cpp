#include "cli/silent_gateways.hpp"

#include <fmt/format.h>

#include "controller/report_field.hpp"
#include "controller/verdict.hpp"

namespace seawall::cli {

Table describe_silent_gateways(const http::Json& mesh) {
  std::set<std::string> names;
  for (const http::Json& node : controller::nodes_of(mesh)) {
    if (!node.at("up").get<bool>()) continue;
    for (const auto held = controller::field(node, "/ledger/held_by_silent", http::Json::object());
         const auto& entry : held.items())
      names.insert(entry.key());
  }
  Table lines;
  for (const std::string& name : names) {
    lines.push_back(
        {fmt::format("Some keys do not expire, since a silent run of {0} may still send their requests. Once "
                     "the host where "
                     "it ran is off or has rebooted, run `seawall ledger stopped {0}`.",
                     name)});
  }
  return lines;
}

}  // namespace seawall::cli

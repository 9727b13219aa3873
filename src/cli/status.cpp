#include <fmt/format.h>

#include "cli/commands.hpp"

namespace seawall::cli {
namespace {

using http::Json;
using Row = std::vector<std::string>;

/// A node that has not reported yet lacks its sections.
template <class Value>
Value field(const Json& node, const char* pointer, Value fallback) {
  return node.value(Json::json_pointer(pointer), fallback);
}

std::string count(const Json& node, const char* pointer) {
  return std::to_string(field<std::uint64_t>(node, pointer, 0));
}

/// What a node said before it went silent is not shown.
Row row_for(const Json& node, std::string state, Row details) {
  if (!node.at("up").get<bool>()) return {node.at("name"), "DOWN"};
  details.insert(details.begin(), {node.at("name"), std::move(state)});
  details.push_back(node.value("version", ""));
  return details;
}

Row describe_site(const Json& site) {
  double gbps = 0;
  double mpps = 0;
  for (const Json& link : field(site, "/steering/links", Json::array())) {
    gbps += link.value("offered_gbps", 0.0);
    mpps += link.value("offered_mpps", 0.0);
  }
  const double fullness =
      std::max(gbps / site.at("capacity_gbps").get<double>(), mpps / site.at("capacity_mpps").get<double>());
  const Json sessions = field(site, "/bgp/sessions", Json::array());
  const auto sessions_that = [&](const char* flag) {
    return std::ranges::count_if(sessions, [&](const Json& session) { return session.value(flag, false); });
  };
  const char* silence = field(site, "/rules/lease_s", 0.0) > 0 ? "withdrawn" : "no lease";
  return row_for(
      site, sessions_that("exporting") > 0 ? "announcing" : silence,
      {fmt::format("{}/{}", sessions_that("established"), sessions.size()),
       std::to_string(sessions_that("exporting")), fmt::format("{:.3f}", gbps), fmt::format("{:.3f}", mpps),
       fmt::format("{:.0f}%", 100 * fullness), count(site, "/rules/enforced")});
}

Row describe_gateway(const Json& gateway, const Json& origin) {
  const char* door = field(gateway, "/cap/door_open", false) ? "open" : "no room";
  return row_for(gateway, field(gateway, "/proxy/draining", false) ? "draining" : door,
                 {origin.at("name"), count(gateway, "/proxy/connections"), count(gateway, "/cap/demand_rps"),
                  fmt::format("{} of {}", count(gateway, "/cap/share_rps"), count(origin, "/cap_rps")),
                  count(gateway, "/proxy/healthy_applications") + "/" + count(gateway, "/proxy/applications"),
                  field(gateway, "/ledger/available", false) ? "ready" : "unavailable"});
}

void print_mesh(const Json& mesh) {
  std::vector<Row> sites{
      {"SITE", "STATE", "BGP UP", "ANNOUNCED", "GBIT/S", "MPPS", "FULL", "RULES", "VERSION"}};
  for (const Json& site : mesh.at("sites")) sites.push_back(describe_site(site));

  std::vector<Row> gateways{
      {"GATEWAY", "STATE", "ORIGIN", "CLIENTS", "REQUESTS/S", "SHARE", "APPS UP", "LEDGER", "VERSION"}};
  for (const Json& origin : mesh.at("origins")) {
    for (const Json& gateway : origin.at("gateways")) gateways.push_back(describe_gateway(gateway, origin));
  }

  std::string headline = "no controller leads";
  std::vector<Row> controllers{{"CONTROLLER", "STATE", "VERSION"}};
  for (const Json& controller : mesh.at("controllers")) {
    const bool leads = controller.at("name") == mesh.at("leader");
    controllers.push_back(
        row_for(controller, leads ? "leading" : field<std::string>(controller, "/store/state", ""), {}));
    if (leads) {
      headline = fmt::format("{} rules, version {} acknowledged", count(controller, "/rules/rules"),
                             count(controller, "/rules/acknowledged"));
    }
  }

  fmt::print("{}: {}\n", mesh.at("name").get<std::string>(), headline);
  for (const auto& table : {sites, gateways, controllers}) {
    fmt::print("\n");
    print_table(table);
  }
}

}  // namespace

void add_status_command(CLI::App& app, Context& context) {
  app.add_subcommand("status", "Show every site, gateway and controller")->callback([&context] {
    const Json mesh = context.call("GET", "/v1/status");
    context.print(mesh, [&] { print_mesh(mesh); });
  });
}

}  // namespace seawall::cli

#include <fmt/format.h>

#include "cli/commands.hpp"

namespace seawall::cli {
namespace {

using http::Json;
using Table = std::vector<std::vector<std::string>>;

std::string state_of(const Json& node) {
  return node.at("up").get<bool>() ? "up" : "DOWN";
}

void print_mesh(const Json& mesh) {
  const Json& leader = mesh.at("leader");
  fmt::print("{}: {}\n\n", mesh.at("name").get<std::string>(),
             leader.is_null() ? "no controller leads" : "led by " + leader.get<std::string>());
  Table nodes{{"NODE", "ROLE", "STATE", "VERSION"}};
  const auto add = [&](const Json& group, const char* role) {
    for (const Json& node : group)
      nodes.push_back({node.at("name"), role, state_of(node), node.value("version", "")});
  };
  add(mesh.at("sites"), "site");
  for (const Json& origin : mesh.at("origins")) add(origin.at("gateways"), "gateway");
  add(mesh.at("controllers"), "controller");
  print_table(nodes);
}

}  // namespace

void add_status_command(CLI::App& app, Context& context) {
  app.add_subcommand("status", "Show every site, origin and controller")->callback([&context] {
    const Json mesh = context.call("GET", "/v1/status");
    context.print(mesh, [&] { print_mesh(mesh); });
  });
}

}  // namespace seawall::cli

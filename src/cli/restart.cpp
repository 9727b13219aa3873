#include <spdlog/spdlog.h>

#include <thread>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/machines.hpp"

namespace seawall::cli {
namespace {

constexpr Duration kPatience = 60s;

/// Returns the successor's status.
http::Json restart(Context& context, const std::string& site) {
  const std::string node = "/v1/nodes/" + site;
  const http::Json before = context.call("GET", node + "/v1/node");
  const bool is_site = before.contains("bgp");
  if (!is_site && !before.contains("restart"))
    throw InputError("{} is not a site or a gateway; restart its service instead", site);
  const http::Json predecessor = context.call("POST", node + "/v1/restart").at("run");
  for (Instant limit = Clock::now() + kPatience; Clock::now() < limit;) {
    std::this_thread::sleep_for(500ms);
    http::Json status;
    try {
      status = context.call("GET", node + "/v1/node");
    } catch (const Error& error) {
      spdlog::debug("no answer yet: {}", error.what());
      continue;
    }
    const http::Json& part = status.at(is_site ? "bgp" : "restart");
    if (const std::string failure = part.at("handover_error"); !failure.empty())
      throw Error("{} has not restarted: {}. See its log", site, failure);
    // A gateway that waits for its requests sets its own limits.
    if (!is_site && part.at("run") == predecessor && part.at("handing_over"))
      limit = Clock::now() + kPatience;
    if (part.at("run") != predecessor && part.value("may_announce", true) &&
        !part.at("handing_over").get<bool>())
      return status;
  }
  throw Error("{} has not caught up after {} s; see its log", site, kPatience / 1s);
}

}  // namespace

void add_restart_command(CLI::App& app, Context& context) {
  CLI::App* command =
      app.add_subcommand("restart", "Restart or upgrade a site or a gateway, and keep its connections");
  const CLI::Option* name =
      command->add_option("name")
          ->description("A gateway, a site, whose machines restart in turn, or one machine")
          ->required();
  command->callback([&context, name] {
    const auto site = name->as<std::string>();
    const std::vector<std::string> machines = live_machines_of(context, site);
    std::string version;
    for (const std::string& machine : machines) {
      version = restart(context, machine).at("version");
      if (!context.json) fmt::print("{} has restarted, with version {}\n", machine, version);
    }
    context.print({{"site", site}, {"version", version}, {"machines", machines}}, [] {});
  });
}

}  // namespace seawall::cli

#include <fmt/format.h>

#include <thread>

#include "base/error.hpp"
#include "cli/certificates.hpp"
#include "cli/clients.hpp"
#include "cli/commands.hpp"
#include "cli/silent_gateways.hpp"
#include "controller/report_field.hpp"
#include "controller/verdict.hpp"

namespace seawall::cli {
namespace {

using controller::field;
using controller::nodes_of;
using http::Json;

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

/// Of a site, or of one of its machines.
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
  const char* silence = field(site, "/steering/drained", false)  ? "drained"
                        : field(site, "/rules/lease_s", 0.0) > 0 ? "withdrawn"
                                                                 : "no lease";
  std::string service = field(site, "/filter/count_only", false) ? "count-only" : "announcing";
  if (site.contains("machines"))
    service += fmt::format(" ({} of {})", count(site, "/machines_in_service"), site.at("machines").size());
  return row_for(
      site, sessions_that("exporting") > 0 ? service : silence,
      {fmt::format("{}/{}", sessions_that("established"), sessions.size()),
       std::to_string(sessions_that("exporting")), fmt::format("{:.3f}", gbps), fmt::format("{:.3f}", mpps),
       fmt::format("{:.0f}%", 100 * fullness), count(site, "/rules/enforced")});
}

Row describe_gateway(const Json& gateway, const Json& origin) {
  const char* door = controller::is_open(gateway) ? "open" : "no room";
  return row_for(gateway, field(gateway, "/proxy/draining", false) ? "draining" : door,
                 {origin.at("name"), count(gateway, "/proxy/connections"), count(gateway, "/cap/demand_rps"),
                  fmt::format("{} of {}", count(gateway, "/cap/share_rps"), count(origin, "/cap_rps")),
                  count(gateway, "/cap/usable_rps"),
                  count(gateway, "/proxy/healthy_applications") + "/" + count(gateway, "/proxy/applications"),
                  field<std::string>(gateway, "/ledger/state", "")});
}

/// A change of the mesh, a revocation included, is over only when every node has reloaded.
Table describe_differences(const Json& mesh, const char* key, const char* heading) {
  std::map<std::string, std::vector<std::string>> holders;
  for (const Json& node : nodes_of(mesh)) {
    if (node.at("up").get<bool>() && node.contains(key)) holders[node.at(key)].push_back(node.at("name"));
  }
  if (holders.size() < 2) return {};
  Table rows{{heading, "NODES, WHICH DO NOT ALL HAVE THE SAME"}};
  for (const auto& [config, names] : holders) rows.push_back({config, fmt::to_string(fmt::join(names, " "))});
  return rows;
}

Table describe_futile_retries(const Json& mesh) {
  Table lines;
  for (const Json& node : nodes_of(mesh)) {
    if (!node.at("up").get<bool>()) continue;
    for (const Json recent = field(node, "/futile_retries", Json::object());
         const auto& entry : recent.items()) {
      lines.push_back({fmt::format("{} replayed a stored {} to a retry {} s ago ({} since it started)",
                                   node.at("name").get<std::string>(), entry.key(),
                                   count(entry.value(), "/last_age_s"), count(entry.value(), "/replays"))});
    }
  }
  if (lines.empty()) return lines;
  lines.push_back({"Such retries cannot succeed. Have the application or its rate limiter add the header"});
  lines.push_back(
      {"`Seawall-Not-Run: true` when it refuses a request without acting on it; see "
       "docs/integrating/keys.md."});
  lines.push_back({"If one that is stored did not run, `seawall ledger resolve KEY not-run` frees its key."});
  return lines;
}

Table describe_slow_confirmations(const Json& mesh) {
  std::vector<std::string> names;
  for (const Json& node : nodes_of(mesh)) {
    if (node.at("up").get<bool>() && field(node, "/cap/awaits_confirmations", false))
      names.push_back(node.at("name"));
  }
  if (names.empty()) return {};
  return {{fmt::format("Slow to have requests confirmed, and so refusing some below the cap: {}",
                       fmt::join(names, " "))},
          {"Set `application_http2 = true` for the service if its server speaks HTTP/2, or `expect_continue "
           "= true` "
           "if it bears that, or else `count_on_ack = true`."},
          {"docs/operating/capacity.md says what each gives up."}};
}

void print_mesh(const Json& mesh) {
  Table sites{{"SITE", "STATE", "BGP UP", "ANNOUNCED", "GBIT/S", "MPPS", "FULL", "RULES", "VERSION"}};
  for (const Json& site : mesh.at("sites")) {
    sites.push_back(describe_site(site));
    for (const Json& machine : site.value("machines", Json::array()))
      sites.emplace_back(describe_site(machine)).front().insert(0, "  ");
  }

  Table gateways{{"GATEWAY", "STATE", "ORIGIN", "CLIENTS", "REQUESTS/S", "SHARE", "USABLE", "APPS UP",
                  "LEDGER", "VERSION"}};
  for (const Json& origin : mesh.at("origins")) {
    for (const Json& gateway : origin.at("gateways")) gateways.push_back(describe_gateway(gateway, origin));
  }

  std::string rules =
      fmt::format("no controller leads, as far as {} can hear", mesh.value("seen_by", "this one"));
  Table controllers{{"CONTROLLER", "STATE", "VERSION"}};
  for (const Json& controller : mesh.at("controllers")) {
    const bool leads = controller.at("name") == mesh.at("leader");
    controllers.push_back(
        row_for(controller, leads ? "leading" : field<std::string>(controller, "/store/state", ""), {}));
    if (leads && !controller.contains(Json::json_pointer("/rules/rules"))) {
      rules = "the leading controller has yet to load the rules";
    } else if (leads) {
      rules = fmt::format("{} rules, version {} acknowledged", count(controller, "/rules/rules"),
                          count(controller, "/rules/acknowledged"));
    }
  }

  Table obstacles;
  const controller::Verdict verdict = controller::judge_mesh(mesh);
  for (const std::string& obstacle : verdict.obstacles) obstacles.push_back({obstacle});
  fmt::print("{}: {}\n", mesh.at("name").get<std::string>(),
             verdict.troubles.empty() ? "calm" : fmt::to_string(fmt::join(verdict.troubles, "; ")));
  for (const Json& node : nodes_of(mesh)) {
    if (!node.at("up").get<bool>()) continue;
    if (const std::string lost = count(node, "/proxy/lost_log_lines"); lost != "0")
      obstacles.push_back(
          {fmt::format("{}: its access log has lost {} lines", node.at("name").get<std::string>(), lost)});
    for (const std::string& trial : field(node, "/proxy/failed_trials", std::vector<std::string>()))
      obstacles.push_back({fmt::format("{}: {}", node.at("name").get<std::string>(), trial)});
  }
  print_tables({describe_services(field(mesh, "/traffic/services", Json::object()), "/S")});
  // Nearly full caps are no news unless something has grown, or somebody is refused.
  if (const auto requests = field(mesh, "/traffic/requests", attacks::Signature());
      !requests.traits.empty() || requests.all.refused_per_s >= 1)
    print_tables(describe_signature(requests));
  print_tables({sites, gateways, controllers, Table{Row{rules}},
                describe_differences(mesh, "config", "CONFIG"),
                describe_differences(mesh, "knock_key_tag", "KNOCK KEY"), describe_certificates(mesh),
                describe_futile_retries(mesh), describe_silent_gateways(mesh),
                describe_slow_confirmations(mesh), obstacles});
}

Json wait_until_ready(Context& context, Duration limit) {
  // A node that is just now restarting needs a moment before its silence shows.
  constexpr Duration kSettling = 1500ms;
  const Instant start = Clock::now();
  for (std::this_thread::sleep_for(kSettling);; std::this_thread::sleep_for(250ms)) {
    std::string obstacle;
    try {
      Json mesh = context.call("GET", "/v1/status");
      const auto unready = controller::judge_mesh(mesh, kSettling).obstacles;
      if (unready.empty()) return mesh;
      obstacle = fmt::format("the mesh is not ready:\n  {}", fmt::join(unready, "\n  "));
    } catch (const InputError&) {
      throw;
    } catch (const Error& error) {
      obstacle = error.what();
    }
    if (Clock::now() - start > limit) throw Error("after {:.0f} s, {}", to_seconds(limit), obstacle);
  }
}

}  // namespace

void add_status_command(CLI::App& app, Context& context) {
  CLI::App* status =
      app.add_subcommand("status", "Show what clients get, and every site, gateway and controller");
  const CLI::Option* wait =
      status
          ->add_option("--wait",
                       "First wait, at most this long, until every node is ready and new clients can connect")
          ->type_name("SECONDS")
          ->check(CLI::Range(1, 3600));
  status->callback([&context, wait] {
    const Json mesh =
        *wait ? wait_until_ready(context, 1s * wait->as<int>()) : context.call("GET", "/v1/status");
    context.print(mesh, [&] { print_mesh(mesh); });
  });
}

}  // namespace seawall::cli

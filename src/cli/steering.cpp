#include <fmt/ranges.h>

#include "base/error.hpp"
#include "base/json.hpp"
#include "cli/commands.hpp"

namespace seawall::cli {
namespace {

using http::Json;

struct Arguments {
  std::string word;
  std::vector<std::string> names;
  bool force = false;
  size_t decisions = 3;
};

std::string percent(const Json& share, int decimals = 0) {
  return fmt::format("{:.{}f}%", 100 * share.get<double>(), decimals);
}

std::string summarise_links(const Json& site) {
  if (site.at("drained")) return "drained";
  std::vector<std::string> notes;
  for (const Json& machine : site.at("machines")) {
    const bool is_down = !machine.at("up").get<bool>() && site.at("machines").size() > 1;
    if (machine.at("drained") || is_down)
      notes.push_back(
          fmt::format("{} {}", machine.at("name").get<std::string>(), is_down ? "DOWN" : "drained"));
  }
  for (const Json& link : site.at("links")) {
    const std::string action = link.at("up") ? link.at("lever") : "DOWN";
    if (action == "announce" && !link.at("pinned")) continue;
    notes.push_back(fmt::format("{} {}{}", link.at("neighbour").get<std::string>(), action,
                                link.at("pinned") ? " (pinned)" : ""));
  }
  return notes.empty() ? "plain" : fmt::to_string(fmt::join(notes, ", "));
}

void print_decision(const Json& decision) {
  fmt::print("\n{:.0f} s ago: {}{}", decision.at("age_s").get<double>(),
             decision.at("advice") ? "advice to " : "", decision.at("cause").get<std::string>());
  if (decision.contains("forecast")) {
    fmt::print("; late requests forecast at {} rather than {}",
               percent(decision["forecast"].at("missed_share"), 1),
               percent(decision["without_changes"].at("missed_share"), 1));
  }
  if (decision.contains("outcome"))
    fmt::print("; outcome {}", percent(decision["outcome"].at("missed_share"), 1));
  fmt::print("\n");
  Table changes{{"LINK", "FROM", "TO", "REASON"}};
  for (const Json& change : decision.at("changes")) {
    changes.push_back({change.at("link"), change.at("from"), change.at("to"), change.at("reason")});
  }
  print_table(changes);
}

void print_filters(const Json& sites) {
  Table rows{{"FLOWSPEC TO", "ASKED TO", "EVIDENCE"}};
  for (const Json& site : sites) {
    for (const Json& link : site.at("links")) {
      if (!link.contains("flowspec")) continue;
      const Json& filter = link.at("flowspec");
      std::string asked =
          filter.at("drops_junk").get<bool>() ? "drop junk" : "do nothing: raise its flowspec_rules";
      if (!filter.at("rest_gbps").is_null()) {
        asked += fmt::format(", pass {} prefixes, police the rest at {:.3g} Gbit/s",
                             filter.at("known_clients").get<int>(), filter.at("rest_gbps").get<double>());
      }
      rows.push_back(
          {fmt::format("{}/{}", site.at("name").get<std::string>(), link.at("neighbour").get<std::string>()),
           asked, filter.at("enforcement")});
    }
  }
  if (rows.size() == 1) return;
  fmt::print("\n");
  print_table(rows);
}

void print_steering(const Json& steering, size_t decision_count) {
  fmt::print("mode {}, phase {}; about {} of requests are late because of full sites\n\n",
             steering.at("mode").get<std::string>(), steering.at("phase").get<std::string>(),
             percent(steering.at("missed_share"), 1));
  const Json& decisions = steering.at("decisions");
  Json forecast = Json::object();
  for (const Json& decision : decisions) {
    const bool applies = decision.at("cause") == "relieve";
    if (!decision.at("advice"))
      forecast = applies ? decision.at("forecast").at("utilisation") : Json::object();
  }
  Table sites{{"SITE", "LOAD", "FORECAST", "ANNOUNCEMENTS"}};
  for (const Json& site : steering.at("sites")) {
    const std::string name = site.at("name");
    sites.push_back({name, percent(site.at("utilisation")),
                     forecast.contains(name) ? percent(forecast[name]) : "-", summarise_links(site)});
  }
  print_table(sites);
  print_filters(steering.at("sites"));
  for (size_t back = 1; back <= std::min(decision_count, decisions.size()); ++back)
    print_decision(decisions[decisions.size() - back]);
}

void order(Context& context, const std::string& verb, const Json& body, const std::string& confirmation) {
  context.print(context.call("POST", "/v1/steering/" + verb, {}, body),
                [&] { fmt::print("{}\n", confirmation); });
}

void add_mode_commands(CLI::App& steering, Context& context, const std::shared_ptr<Arguments>& given) {
  const auto set_mode = [&context](const std::string& mode) {
    order(context, "mode", {{"mode", mode}}, "the mode is now " + mode);
  };
  CLI::App* mode =
      steering.add_subcommand("mode", "Let the planner act (auto), only advise (advise) or rest (frozen)");
  mode->add_option("MODE", given->word)->required();
  mode->callback([=] { set_mode(given->word); });
  steering.add_subcommand("freeze", "Keep the plan as it is: the same as `mode frozen`")->callback([=] {
    set_mode("frozen");
  });
  steering.add_subcommand("reshape", "Shape catchments afresh, at the next calm")->callback([&context] {
    order(context, "reshape", Json::object(), "shaping will begin at the next calm");
  });
}

void add_pin_commands(CLI::App& steering, Context& context, const std::shared_ptr<Arguments>& given) {
  CLI::App* pin = steering.add_subcommand("pin", "Hold links at one announcement, whatever the plan says");
  pin->add_option("LEVER", given->word, "announce, prepend-1, prepend-2, prepend-3 or withdraw")->required();
  pin->callback([&context, given] {
    order(context, "pin", {{"lever", given->word}, {"links", given->names}, {"force", given->force}},
          fmt::format("pinned {} at {}", fmt::join(given->names, ", "), given->word));
  });
  CLI::App* unpin = steering.add_subcommand("unpin", "Give links back to the plan");
  unpin->callback([&context, given] {
    order(context, "unpin", {{"links", given->names}, {"force", given->force}},
          fmt::format("unpinned {}", fmt::join(given->names, ", ")));
  });
  for (CLI::App* command : {pin, unpin}) {
    command->add_option("LINK", given->names, "SITE/NEIGHBOUR, or SITE for all its links")->required();
    command->add_flag("--force", given->force,
                      "Even if no transit is left with an announcement, or the route may be damped");
  }
}

void add_plan_commands(CLI::App& steering, Context& context, const std::shared_ptr<Arguments>& given) {
  CLI::App* save =
      steering.add_subcommand("export", "Write out the plan, mode, pins, drains and what was learnt");
  save->add_option("FILE", given->word, "Standard output if left out");
  save->callback([&context, given] {
    const std::string text = context.call("GET", "/v1/steering/plan").dump() + "\n";
    context.save(given->word.empty() ? "-" : given->word, text);
  });
  CLI::App* load = steering.add_subcommand("import", "Put an exported plan in force");
  load->add_option("FILE", given->word)->required();
  load->callback([&context, given] {
    order(context, "plan", parse_json(read_file(given->word), given->word), "the plan is in force");
  });
}

void add_drain_commands(CLI::App& app, Context& context, const std::shared_ptr<Arguments>& given) {
  CLI::App* drain =
      app.add_subcommand("drain", "Withdraw sites or single machines, if their load will fit elsewhere");
  drain->callback([&context, given] {
    order(context, "drain", {{"sites", given->names}, {"force", given->force}},
          fmt::format("draining {}: clients leave as routes settle, and are served until then",
                      fmt::join(given->names, ", ")));
  });
  CLI::App* undrain = app.add_subcommand(
      "undrain", "Announce drained sites or machines again, if the load that returns will fit");
  undrain->callback([&context, given] {
    order(context, "undrain", {{"sites", given->names}, {"force", given->force}},
          fmt::format("undrained {}", fmt::join(given->names, ", ")));
  });
  for (CLI::App* command : {drain, undrain}) {
    command->add_option("SITE", given->names, "A site, or a machine as MACHINE or SITE/MACHINE")->required();
    command->add_flag("--force", given->force, "Skip the check");
  }
}

}  // namespace

void add_steering_commands(CLI::App& app, Context& context) {
  const auto given = std::make_shared<Arguments>();
  CLI::App* steering =
      app.add_subcommand("steering", "Show the plan, its reasons, and forecast against outcome");
  steering->require_subcommand(0, 1);
  steering->add_option("--decisions", given->decisions, "How many of the latest to show")
      ->capture_default_str();
  steering->callback([&context, steering, given] {
    if (!steering->get_subcommands().empty()) return;
    const Json described = context.call("GET", "/v1/steering");
    context.print(described, [&] { print_steering(described, given->decisions); });
  });
  add_mode_commands(*steering, context, given);
  add_pin_commands(*steering, context, given);
  add_plan_commands(*steering, context, given);
  add_standing_filter_command(*steering, context);
  add_drain_commands(app, context, given);
}

}  // namespace seawall::cli

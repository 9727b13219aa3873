// `seawall explain`, and `seawall rules list|lists|history|status|wait|override`.
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/error.hpp"
#include "cli/rules.hpp"

namespace seawall::cli {
namespace {

using http::Json;

/// Options that go to the API under their own names.
using Options = std::shared_ptr<http::Query>;

void add_parameter(CLI::App* command, const Options& options, const std::string& name,
                   const std::string& help) {
  command->add_option_function<std::string>(
      "--" + name, [options, name](const std::string& value) { (*options)[name] = value; }, help);
}

/// A subcommand that prints the answer to one GET.
std::pair<CLI::App*, Options> add_query(CLI::App& parent, Context& context, const std::string& name,
                                        const std::string& help, const std::string& path,
                                        void (*print)(const Json&)) {
  auto options = std::make_shared<http::Query>();
  CLI::App* command = parent.add_subcommand(name, help)->callback([&context, options, path, print] {
    const Json result = context.call("GET", path, *options);
    context.print(result, [&] {
      print(result);
      if (result.contains("warning"))
        fmt::print(stderr, "seawall: {}\n", result.at("warning").get<std::string>());
    });
  });
  return {command, options};
}

std::string expiry_of(const Json& rule) {
  return rule.contains("expires_in_s") ? rule.at("expires_in_s").dump() + "s" : "never";
}

std::string time_of(const Json& write) {
  return fmt::format("{:%F %T}Z", fmt::gmtime(write.at("unix_time_s").get<std::time_t>()));
}

void print_rules(const Json& result) {
  Table table = {{"LIST", "RULE", "SINCE", "EXPIRES"}};
  for (const Json& rule : result.at("rules")) {
    table.push_back({rule.at("list"), rule.at("rule"), rule.at("since").dump(), expiry_of(rule)});
  }
  if (table.size() > 1) print_table(table);
  fmt::print("{} of {} rules, at version {}\n", table.size() - 1, result.at("total").dump(),
             result.at("version").dump());
}

void print_lists(const Json& result) {
  Table table = {{"LIST", "RULES"}};
  for (const auto& list : result.at("lists").items()) table.push_back({list.key(), list.value().dump()});
  print_table(table);
}

void print_history(const Json& result) {
  Table table = {{"VERSION", "TIME", "USER", "ADDED", "REPLACED", "REMOVED", "WRITE", "NOTE"}};
  for (const Json& write : result.at("writes")) {
    table.push_back({write.at("version").dump(), time_of(write), write.at("user"), write.at("added").dump(),
                     write.at("replaced").dump(), write.at("removed").dump(),
                     write.at("summary").get<std::string>() + (write.at("forced") == true ? " (forced)" : ""),
                     write.at("note")});
  }
  print_table(table);
}

void print_versions(const Json& result) {
  fmt::print("version {} stored, {} released, {} acknowledged; {} rules, room for {}\n",
             result.at("version").dump(), result.at("released").dump(), result.at("acknowledged").dump(),
             result.at("rules").dump(), result.at("capacity").dump());
}

void print_status(const Json& result) {
  print_versions(result);
  if (result.at("on_hold") == true) {
    fmt::print(
        "ON HOLD: the store lost rules, and sites keep theirs until `seawall rules restore` or `resume`\n");
  }
  const Json& left_behind = result.at("left_behind");
  Table table = {{"NODE", "VERSION", ""}};
  for (const char* group : {"sites", "gateways"}) {
    for (const auto& node : result.at(group).items()) {
      const bool is_left = std::find(left_behind.begin(), left_behind.end(), node.key()) != left_behind.end();
      table.push_back({node.key(), node.value().dump(), is_left ? "silent or catching up" : ""});
    }
  }
  print_table(table);
}

void print_explanation(const Json& result) {
  const std::map<std::string, std::string> fates = {{"pass", "passes: no rule decides"},
                                                    {"allow", "is allowed"},
                                                    {"drop", "is dropped"},
                                                    {"limit", "is rate-limited"}};
  const std::string filter = result.at("filter");
  const bool before_rules = result.at("verdict") == "drop" && result.at("decided_by").is_null();
  fmt::print("At version {}, a packet from {} {}.\n", result.at("version").dump(),
             result.at("address").get<std::string>(),
             before_rules ? fmt::format("is dropped as {}, whatever the rules say", filter)
                          : fates.at(result.at("verdict")));
  if (filter == "established")
    fmt::print("That is, if it belongs to an open connection. Otherwise it is dropped as unknown_flow.\n");
  if (result.at("count_only").get<bool>() && !before_rules)
    fmt::print("But the mesh is in count-only mode, so no rule drops or limits anything.\n");
  if (const Json& prefix = result.at("protected_by"); !prefix.is_null())
    fmt::print("{} is protected.\n", prefix.get<std::string>());
  if (result.at("rules").empty()) return;

  Table table = {{"EFFECT", "LIST", "RULE", "SINCE", "EXPIRES"}};
  for (const Json& rule : result.at("rules")) {
    table.push_back(
        {rule.at("effect"), rule.at("list"), rule.at("rule"), rule.at("since").dump(), expiry_of(rule)});
  }
  print_table(table);
  const Json& deciding = result.at("decided_by");
  if (deciding.contains("write")) {
    const Json& write = deciding.at("write");
    print_table({{fmt::format("Version {} was written by {} at {}.", write.at("version").dump(),
                              write.at("user").get<std::string>(), time_of(write)),
                  write.at("note")}});
  }
  if (!deciding.is_null() && !deciding.at("missing_at").empty()) {
    fmt::print("Not yet enforced at: {}\n",
               fmt::join(deciding.at("missing_at").get<std::vector<std::string>>(), ", "));
  }
}

void add_wait(CLI::App& rules, Context& context) {
  auto version = std::make_shared<std::uint64_t>();
  auto options = std::make_shared<http::Query>();
  CLI::App* command = rules.add_subcommand("wait", "Wait until a version is acknowledged");
  command->add_option("version", *version, "The version")->type_name("VERSION")->required();
  command->add_option("--timeout", (*options)["timeout_s"] = "20", "In seconds, up to 60")
      ->type_name("SECONDS")
      ->capture_default_str();
  command->callback([&context, version, options] {
    (*options)["acknowledged"] = fmt::to_string(*version);
    const Json result = context.call("GET", "/v1/rules/version", *options);
    if (result.at("acknowledged") < *version) throw Error("version {} is not acknowledged yet", *version);
    context.print(result, [&] { print_versions(result); });
  });
}

void add_override(CLI::App& rules, Context& context) {
  auto span = std::make_shared<std::string>();
  CLI::App* command = rules.add_subcommand(
      "override", "On a site's machine: let it announce without a lease, on rules that may be stale");
  command->add_option("time", *span, "How long, such as 30m; or off")->type_name("TIME")->required();
  command->callback([&context, span] {
    const Json result = *span == "off" ? context.call_local("DELETE", "/v1/lease/override")
                                       : context.call_local("PUT", "/v1/lease/override", {{"for", *span}});
    context.print(result, [&] {
      if (*span == "off") return fmt::print("the site needs its lease again\n");
      fmt::print("for {}, the site announces with or without a lease; it enforces version {}\n", *span,
                 result.at("enforced").dump());
    });
  });
}

}  // namespace

void add_rules_queries(CLI::App& app, CLI::App& rules, Context& context) {
  const auto [list, listing] = add_query(rules, context, "list", "Show rules", "/v1/rules", print_rules);
  add_parameter(list, listing, "list", "Only this list; the list mesh is shown only when named");
  add_parameter(list, listing, "within", "Only sources inside this prefix");
  add_parameter(list, listing, "limit", "How many to show (default 1000, at most 250000)");
  add_parameter(list, listing, "offset", "How many to skip");
  add_query(rules, context, "lists", "Show the lists and their sizes", "/v1/rules/lists", print_lists);
  const auto [history, auditing] = add_query(rules, context, "history", "Show who changed what, newest first",
                                             "/v1/rules/history", print_history);
  add_parameter(history, auditing, "user", "Only this user's writes");
  add_parameter(history, auditing, "until", "The newest version to show");
  add_parameter(history, auditing, "limit", "How many to show (default 50)");
  add_query(rules, context, "status", "Show the version that each site enforces", "/v1/rules/version",
            print_status);
  add_wait(rules, context);
  add_override(rules, context);

  const auto [explain, explaining] =
      add_query(app, context, "explain", "Say what the filter does to a client's packets, and why",
                "/v1/explain", print_explanation);
  explain->add_option("address", (*explaining)["address"], "The client's address")
      ->type_name("ADDRESS")
      ->required();
  explain->add_option_function<std::vector<std::string>>(
      "packet",
      [options = explaining](const auto& words) {
        (*options)["packet"] = fmt::to_string(fmt::join(words, " "));
      },
      "Its fields, such as: proto udp sport 53 (default: a SYN to the first service)");
}

}  // namespace seawall::cli

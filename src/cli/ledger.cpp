// seawall ledger: the state of the retry ledger, single keys, lost outcomes, and retiring an origin.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <thread>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/key_resolving.hpp"
#include "cli/silent_gateways.hpp"

namespace seawall::cli {
namespace {

using http::Json;

struct Options {
  std::string key;
  std::string service;
  std::string host;
  std::vector<std::string> account;
  std::vector<std::string> former_account;
  std::set<std::string> stopped;
  std::set<std::string> without;
  bool as_csv = false;
  std::string outcome;
  std::string answer_file;
  std::string list_file;
  int answer_status = 200;
  std::string answer_type = "application/json";
  std::string origin;
  std::string gateway;
  bool force = false;
};

/// What each gateway and controller says of its own part, by name. Nodes that are down are left out.
std::map<std::string, Json> node_sections(const Json& mesh, bool gateways_only) {
  std::vector<Json> groups;
  for (const Json& origin : mesh.at("origins")) groups.push_back(origin.at("gateways"));
  if (!gateways_only) groups.push_back(mesh.at("controllers"));
  std::map<std::string, Json> sections;
  for (const Json& group : groups) {
    for (const Json& node : group) {
      if (node.at("up") && node.contains("ledger")) sections[node.at("name")] = node["ledger"];
    }
  }
  return sections;
}

std::string note_on(const Json& voter) {
  const auto awaited = voter.value("waits_for", std::vector<std::string>());
  if (voter.contains("error")) return voter["error"];
  if (voter.contains("refused_hosts")) return voter["refused_hosts"];
  if (!awaited.empty()) return fmt::format("reads the logs of {}", fmt::join(awaited, ", "));
  return voter.value("has_all_answers", true) ? "" : "still copying answers";
}

std::string count_of(const Json& voter, const char* field) {
  return voter.contains(field) ? voter[field].dump() : "";
}

void print_ledger(const Json& ledger) {
  for (const std::string& use : ledger.value("given_up", std::vector<std::string>()))
    fmt::print("Gave up the earlier keys of {}.\n", use);
  fmt::print("A claim needs {} of {} seats. Keys are kept for {:g} s.\n", ledger.at("majority").get<int>(),
             ledger.at("seats").get<int>(), ledger.at("retention_s").get<double>());
  const std::vector<std::string> retired = ledger.at("retired");
  if (!retired.empty()) fmt::print("Retired: {}\n", fmt::join(retired, ", "));
  const int ranges = ledger.at("ranges");
  if (const int moving = ledger.at("moving_ranges"); moving > 0)
    fmt::print("{} of {} ranges of keys are being copied.\n", moving, ranges);
  if (const int stuck = ledger.at("stuck_ranges"); stuck > 0)
    fmt::print("{} of {} ranges of keys REFUSE requests.\n", stuck, ranges);
  if (ledger.contains("change_held_back"))
    fmt::print("A change of voters is HELD BACK: {}.\n", ledger["change_held_back"].get<std::string>());
  Table rows{{"VOTER", "STATE", "RANGES", "SIZE", "LOST OUTCOMES", "NOTE"}};
  for (const Json& voter : ledger.at("voters")) {
    rows.push_back(
        {voter.at("name"), voter.value("voter", "DOWN"), count_of(voter, "ranges"),
         voter.contains("bytes") ? fmt::format("{:.1f} MB", voter["bytes"].get<double>() / 1e6) : "",
         count_of(voter, "lost_outcomes"), note_on(voter)});
  }
  fmt::print("\n");
  print_table(rows);
}

void show_ledger(Context& context, Json ledger) {
  const Json mesh = context.call("GET", "/v1/status");
  const auto sections = node_sections(mesh, false);
  for (Json& voter : ledger.at("voters")) {
    const auto section = sections.find(voter.at("name"));
    if (section != sections.end()) voter.update(section->second);
  }
  context.print(ledger, [&] {
    print_ledger(ledger);
    print_tables({describe_silent_gateways(mesh)});
  });
}

/// One that has just died is still reported as up.
bool answers(Context& context, const std::string& gateway) {
  try {
    context.call("GET", fmt::format("/v1/nodes/{}/v1/node", gateway));
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::string api_at_a_gateway(Context& context) {
  // A gateway serves before it has probed the voters and told the controller.
  constexpr Duration kReportLag = 3s;
  for (const Instant deadline = Clock::now() + kReportLag; Clock::now() < deadline;
       std::this_thread::sleep_for(200ms)) {
    for (const auto& [name, section] : node_sections(context.call("GET", "/v1/status"), true)) {
      if ((section.value("available", false) || section.value("lacks_proof", false)) &&
          answers(context, name))
        return fmt::format("/v1/nodes/{}/v1/ledger", name);
    }
  }
  throw Error("no gateway can use the ledger; see `seawall ledger status`");
}

void print_key(const Context& context, const Json& key) {
  static const std::map<std::string, std::string> meanings{
      {"unused", "no request holds this key, so the next one with it will run"},
      {"running", "a gateway has the request and awaits the answer; repeats get 409"},
      {"lost", "the request may have reached the application; repeats get 409 until it is resolved"},
      {"done", "the application answered, and its answer cannot be replayed; repeats get 409"},
      {"answered", "the application answered; repeats get the stored answer"}};
  const std::string state = key.at("state");
  const std::string status =
      key.contains("status") ? fmt::format(" (status {})", key["status"].get<int>()) : "";
  context.print(key, [&] {
    if (key.contains("repeated_at")) {
      fmt::print(
          "lost: the request may have reached the application; with repeat_lost, an identical retry of up "
          "to 256 KiB is sent to the origin {} again\n",
          key["repeated_at"].get<std::string>());
    } else {
      fmt::print("{}: {}{}\n", state, meanings.at(state), status);
    }
    if (key.contains("caution")) fmt::print("But {}.\n", key["caution"].get<std::string>());
    if (key.contains("request_id"))
      fmt::print("It ran as request {}.\n", key["request_id"].get<std::string>());
  });
}

http::Query query_for(const Options& options) {
  http::Query query{{"service", options.service}, {"key_base64", absl::Base64Escape(options.key)}};
  for (const auto& [name, parts] :
       {std::pair("account_base64", options.account), {"former_account_base64", options.former_account}}) {
    if (!parts.empty()) query[name] = absl::Base64Escape(fmt::to_string(fmt::join(parts, "\n")));
  }
  if (!options.host.empty()) query["host_base64"] = absl::Base64Escape(options.host);
  return query;
}

void resolve(Context& context, const Options& options) {
  Json body = query_for(options);
  body["outcome"] = options.outcome;
  body["stopped"] = options.stopped;
  if (!options.answer_file.empty()) {
    body["answer"] = {{"status", options.answer_status},
                      {"content_type", options.answer_type},
                      {"body_base64", absl::Base64Escape(read_file(options.answer_file))}};
  }
  // The call may be sent twice, or be read late, and must not apply to a retry that has been made by then.
  const std::string api = api_at_a_gateway(context);
  http::Query query = query_for(options);
  query["attempts"] = "1";
  body["attempts"] = context.call("GET", api + "/key", query).value("attempts", "");
  print_key(context, context.call("POST", api + "/resolve", {}, body));
}

void add_stopped_option(CLI::App& command, Options& options) {
  command
      .add_option("--stopped", options.stopped, "A gateway out of reach that you have made sure has ended")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

std::vector<ListedOutcome> read_list(const std::string& file) {
  const std::string text = read_file(file);
  try {
    return read_outcome_list(text);
  } catch (const InputError& error) {
    throw InputError("{}: {}", file, error.what());
  }
}

void add_lost_commands(CLI::App& group, Context& context, const std::shared_ptr<Options>& options) {
  group.add_subcommand("lost", "List the keys whose outcome was lost")
      ->callback([&context, options] { show_lost(context, api_at_a_gateway(context), options->as_csv); })
      ->add_flag("--csv", options->as_csv, "As a list to fill in for resolve-all");
  group
      .add_subcommand("stopped",
                      "Let the keys expire that a silent gateway holds, once you know it has ended")
      ->callback([&context, options] {
        const Json result = context.call("POST", api_at_a_gateway(context) + "/stopped", {},
                                         Json{{"gateway", options->gateway}});
        context.print(result, [&] {
          fmt::print("Claims ended: {}. Their outcomes stay lost for one retention from now.\n",
                     result.at("claims").get<size_t>());
        });
      })
      ->add_option("gateway", options->gateway, "Its name, as `seawall status` gives it")
      ->type_name("NAME")
      ->required();
  CLI::App* command = group.add_subcommand("resolve-all", "Say what became of many lost outcomes at once");
  command
      ->add_option("file", options->list_file, "The list from `lost --csv`, with done or not-run as outcomes")
      ->type_name("FILE")
      ->required();
  add_stopped_option(*command, *options);
  // Hidden, and only there to be refused.
  const std::array removed{command->add_option("--service")->take_all()->group(""),
                           command->add_flag("--all-paths")->group(""),
                           command->add_option("export")->group("")};
  command->callback([&context, options, removed] {
    if (!std::ranges::all_of(removed, &CLI::Option::empty)) {
      throw InputError(
          "resolve-all no longer takes an outcome, an export, --service or --all-paths, since a key that an "
          "export "
          "lacks may have been charged. Run `seawall ledger lost --csv > lost.csv`, fill in its outcome "
          "column, "
          "and run `seawall ledger resolve-all lost.csv`");
    }
    std::vector<ListedOutcome> outcomes = read_list(options->list_file);
    resolve_all(context, api_at_a_gateway(context), std::move(outcomes), options->stopped);
  });
}

void add_key_commands(CLI::App& group, Context& context, const std::shared_ptr<Options>& options) {
  const auto add = [&](const std::string& name, const std::string& help) {
    CLI::App* command = group.add_subcommand(name, help);
    command->add_option("key", options->key, "The Idempotency-Key")->type_name("KEY")->required();
    command->add_option("--service", options->service, "Needed if the mesh has several")->type_name("NAME");
    command->add_option("--host", options->host, "The request's Host, if another service had that lately")
        ->type_name("HOST");
    command
        ->add_option(
            "--account", options->account,
            "The client certificate's subject, or the account header's value. Repeat it to give both")
        ->allow_extra_args(false);
    command
        ->add_option("--former-account", options->former_account,
                     "The same by the service's former_ lines, if that does not follow from --account")
        ->allow_extra_args(false);
    return command;
  };
  add("show", "Look a key up")->callback([&context, options] {
    print_key(context, context.call("GET", api_at_a_gateway(context) + "/key", query_for(*options)));
  });

  CLI::App* command = add(
      "resolve", "Say what became of a request whose outcome was lost, or whose stored answer is an error");
  command->add_option("outcome", options->outcome, "not-run frees the key; done keeps it used")
      ->required()
      ->transform(CLI::IsMember({"not-run", "done"}, CLI::ignore_case));
  add_stopped_option(*command, *options);
  CLI::Option* answer =
      command->add_option("--answer", options->answer_file, "With done: the body that repeats get")
          ->type_name("FILE");
  command->add_option("--status", options->answer_status, "Its status")
      ->check(CLI::Range(200, 599))
      ->capture_default_str()
      ->needs(answer);
  command->add_option("--content-type", options->answer_type, "Its type")
      ->capture_default_str()
      ->needs(answer);
  command->callback([&context, options] { resolve(context, *options); });
}

}  // namespace

void add_ledger_commands(CLI::App& app, Context& context) {
  const auto options = std::make_shared<Options>();
  CLI::App& group =
      *app.add_subcommand("ledger", "Inspect and mend the ledger of Idempotency-Keys")->require_subcommand(1);
  group.add_subcommand("status", "Show the voters")->callback([&context] {
    show_ledger(context, context.call("GET", "/v1/ledger"));
  });
  add_key_commands(group, context, options);
  add_lost_commands(group, context, options);

  const auto add_change = [&](const std::string& name, const std::string& help) {
    CLI::App* command = group.add_subcommand(name, help);
    command->add_option("origin", options->origin, "Its name in mesh.toml")->type_name("NAME")->required();
    return command->callback([&context, options, name] {
      const Json body{{"origin", options->origin}, {"force", options->force}};
      show_ledger(context, context.call("POST", "/v1/ledger/" + name, {}, body));
    });
  };
  add_change("retire", "Take away the vote of an origin that is gone")
      ->add_flag("--force", options->force, "Even if that may forget keys, so that a retry runs twice");
  add_change("reinstate", "Give a retired origin its vote back");
  group
      .add_subcommand("force-change",
                      "Make a change of voters that is held back, though a retry may then run twice")
      ->callback([&context, options] {
        show_ledger(context,
                    context.call("POST", "/v1/ledger/force-change", {}, Json{{"without", options->without}}));
      })
      ->add_option("--without", options->without, "A node whose keys you give up, if it asks for that")
      ->type_name("NAME");
  group
      .add_subcommand(
          "force-keys",
          "Let gateways take a new ledger.key or scope at once, though a retry may then run twice")
      ->callback([&context, options] {
        show_ledger(context,
                    context.call("POST", "/v1/ledger/force-keys", {}, Json{{"service", options->service}}));
      })
      ->add_option("--service", options->service, "Whose earlier keys you give up, if it asks for that")
      ->type_name("NAME");
}

}  // namespace seawall::cli

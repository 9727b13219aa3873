// The commands that act on a running lab.
#include "lab/cli/commands.hpp"
#include "lab/cli/launch.hpp"

namespace seawall::lab::cli {
namespace {

using run::Json;

struct Visit {
  std::string lab;
  std::optional<std::int64_t> network;
  std::optional<std::string> node;
  std::vector<std::string> words;
  std::vector<std::string> passed_on;
  bool json = false;

  [[nodiscard]] run::Answer ask(std::string_view what) const {
    Json question{{"ask", what}};
    if (what == "do") question["words"] = words;
    if (network) question["network"] = *network;
    if (node) question["node"] = *node;
    return run::ask_lab(lab, question);
  }
};

int run_on(const run::Answer& host, std::vector<std::string> arguments) {
  // The lab's hosts can reach no proxy.
  for (const char* name :
       {"http_proxy", "https_proxy", "all_proxy", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"}) {
    ::unsetenv(name);
  }
  Process process =
      world::start_beside(host.processes / host.body.at("process").dump(),
                          {.arguments = std::move(arguments), .environment = host.body.at("environment")});
  (void)::signal(SIGINT, SIG_IGN);  // Ctrl-C reaches the program too, which decides what it means.
  return process.wait();
}

std::string announcements_of(const Json& prepends) {
  std::vector<std::string> words;
  for (const Json& count : prepends) words.push_back(count.is_null() ? "-" : count.dump());
  return fmt::format("{}", fmt::join(words, " "));
}

void print_lab(const Json& lab) {
  const Json& network = lab.at("network");
  fmt::print("service    {}\ndashboard  {}\nflood      {:.0f} packets/s\nnetwork {} ({}) {}\n\n",
             lab.at("url").get<std::string>(), lab.at("dashboard").get<std::string>(),
             lab.at("flood_pps").get<double>(), network.at("index").dump(),
             network.at("address").get<std::string>(),
             network.at("site").is_null() ? "has no route" : "reaches site:" + network.at("site").dump());
  constexpr auto kRow = "{:<14} {:<14} {:<7} {:<8} {:>5} {:>8}  {}\n";
  fmt::print(kRow, "TARGET", "NAME", "REGION", "PROCESS", "LOAD", "CLIENTS", "PREPENDS");
  for (const Json& node : lab.at("nodes")) {
    const bool site = node.contains("load");
    fmt::print(kRow, node.value("target", ""), node.value("name", ""), node.value("region", ""),
               node.value("running", false) ? "running" : "down",
               site ? fmt::format("{:.0f}%", 100 * node.value("load", 0.0)) : "",
               site ? node.at("connections").dump() : "", site ? announcements_of(node.at("prepends")) : "");
  }
}

/// Adds a command that finds a running lab.
CLI::App& add_command(CLI::App& app, const std::string& name, const std::string& description,
                      const std::shared_ptr<Visit>& visit, std::function<int(Visit&)> action) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_lab_option(command, visit->lab);
  on_command(command, [visit, name, action = std::move(action)] {
    visit->words.insert(visit->words.end(), visit->passed_on.begin(), visit->passed_on.end());
    if (visit->words.empty() && name != "show")
      throw InputError("say what to {}: see `seawall-lab {} --help`", name == "do" ? "do" : "run", name);
    return action(*visit);
  });
  return command;
}

}  // namespace

void add_visit(CLI::App& app, std::vector<std::string> passed_on) {
  const auto visit = std::make_shared<Visit>(Visit{.passed_on = std::move(passed_on)});
  constexpr auto kNetwork = "A source network's number; by default the one with the most clients";

  CLI::App& exec = add_command(app, "exec", "Run a program as a client, with SEAWALL_URL and SEAWALL_CA set",
                               visit, [](Visit& chosen) { return run_on(chosen.ask("host"), chosen.words); });
  CLI::Option* network = exec.add_option("--network", visit->network, kNetwork);
  exec.add_option("--node", visit->node, "Run it on this node's host instead, or at the console")
      ->excludes(network);
  exec.add_option("COMMAND", visit->words, "Put -- before it");

  CLI::App& ctl =
      add_command(app, "ctl", "Run `seawall ARGUMENTS` as the mesh's operator", visit, [](Visit& chosen) {
        chosen.node = "console";
        const run::Answer console = chosen.ask("host");
        chosen.words.insert(chosen.words.begin(), console.body.at("program"));
        return run_on(console, chosen.words);
      });
  ctl.add_option("ARGUMENTS", visit->words, "Put -- before it");

  CLI::App& act =
      add_command(app, "do", "Carry out one scenario event, or `attack`", visit, [](Visit& chosen) {
        fmt::print("{}\n", chosen.ask("do").body.at("done").get<std::string>());
        return 0;
      });
  act.add_option("WORDS", visit->words, "ACTION [TARGET] [KEY=VALUE...]");

  CLI::App& show =
      add_command(app, "show", "Show the world's side: nodes, loads, announcements and a network's route",
                  visit, [](Visit& chosen) {
                    const Json lab = chosen.ask("show").body;
                    chosen.json ? fmt::print("{}\n", lab.dump(2)) : print_lab(lab);
                    return 0;
                  });
  show.add_option("--network", visit->network, kNetwork);
  show.add_flag("--json", visit->json, "Print JSON");
}

}  // namespace seawall::lab::cli

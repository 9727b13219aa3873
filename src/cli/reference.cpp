// The manual page and the shell's completions, both drawn from the commands as they are declared.
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "cli/commands.hpp"

namespace seawall::cli {
namespace {

/// CLI11 hides a command or option whose group is empty.
template <class Item>
bool is_listed(const Item* item) {
  return !item->get_group().empty();
}

std::string roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", " "}});
}

void print_options(const CLI::App& command) {
  for (const CLI::Option* option : command.get_options(is_listed<CLI::Option>)) {
    if (option == command.get_help_ptr()) continue;
    const std::string value = option->get_expected_max() > 0 && option->nonpositional() ? " VALUE" : "";
    const std::string fallback =
        option->get_default_str().empty() ? "" : " (" + option->get_default_str() + ")";
    fmt::print(".TP\n.B {}\n{}\n", roff(option->get_name() + value),
               roff(option->get_description() + fallback));
  }
}

void print_commands(const CLI::App& parent, const std::string& words) {
  for (const CLI::App* command : parent.get_subcommands(is_listed<CLI::App>)) {
    const std::string name = words + " " + command->get_name();
    fmt::print(".SS {}\n{}\n", roff(name), roff(command->get_description()));
    print_options(*command);
    print_commands(*command, name);
  }
}

void print_manual(const CLI::App& app) {
  fmt::print(".TH SEAWALL 8 \"\" \"Seawall {}\"\n.SH NAME\nseawall \\- anycast DDoS scrubbing network\n",
             node::version());
  fmt::print(".SH SYNOPSIS\n.B seawall\n[OPTIONS] COMMAND\n.SH OPTIONS\n");
  print_options(app);
  fmt::print(".SH COMMANDS\n");
  print_commands(app, "seawall");
  fmt::print(
      ".SH EXIT STATUS\n0 for success, 1 for a failure, and 2 for bad input, which changes nothing.\n");
  fmt::print(".SH SEE ALSO\n.BR seawall-mesh.toml (5),\n.I /usr/share/doc/seawall\n");
}

/// `line` is the command line up to the cursor.
void print_completions(const CLI::App& app, const std::string& line) {
  std::vector<std::string> words = absl::StrSplit(line, ' ');
  const std::string typed = words.back();
  words.pop_back();
  const CLI::App* command = &app;
  for (const std::string& word : words) {
    const auto matches =
        command->get_subcommands([&](const CLI::App* child) { return child->get_name() == word; });
    if (!matches.empty()) command = matches.front();
  }
  std::set<std::string> candidates;
  for (const CLI::App* child : command->get_subcommands(is_listed<CLI::App>))
    candidates.insert(child->get_name());
  for (const CLI::App* level = command; level != nullptr && typed.starts_with('-');
       level = level->get_parent()) {
    for (const CLI::Option* option : level->get_options(is_listed<CLI::Option>))
      candidates.insert(option->get_name());
  }
  for (const std::string& candidate : candidates) {
    if (candidate.starts_with(typed)) fmt::print("{}\n", candidate);
  }
}

}  // namespace

void add_reference_commands(CLI::App& app) {
  app.add_subcommand("manual")->group("")->callback([&app] { print_manual(app); });
  CLI::App* complete = app.add_subcommand("complete")->group("");
  const CLI::Option* line = complete->add_option("line")->required();
  complete->callback([&app, line] { print_completions(app, line->as<std::string>()); });
}

}  // namespace seawall::cli

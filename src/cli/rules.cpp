// `seawall rules add|remove|sync|diff|clear|undo`: the commands that change rules.
#include "cli/rules.hpp"

#include <fmt/format.h>

#include <iostream>
#include <regex>

#include "base/error.hpp"
#include "base/random.hpp"
#include "cli/mmdb.hpp"
#include "identity/profile.hpp"
#include "rules/backup.hpp"
#include "rules/request_match.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::cli {
namespace {

using http::Json;

constexpr const char* kRuleHelp = R"(A rule is [allow|drop|count|limit RATE] PREFIX, followed by any of:
  proto tcp|udp|icmp|N   sport A[-B]   dport A[-B]   flags syn,!ack
  length A[-B]   ttl A[-B]   fragments only|never   for 10m

A request rule has the word "requests" in place of PREFIX, followed by any of:
  service NAME   method NAME   path /v1/*   header NAME PATTERN   without NAME
  account DIGEST   ja4 FINGERPRINT   from PREFIX   for 10m
  and for a limit:   per account|address|ja4|path|header NAME   every 1m

Examples:
  seawall rules add drop 192.0.2.0/24 for 1h
  seawall rules add limit 1000 198.51.100.7 flags syn
  seawall rules add limit 10 requests method POST path /v1/tokens per account
  seawall rules add --list protected allow 203.0.113.0/24)";

struct WriteOptions {
  std::vector<std::string> words;
  std::string file;
  std::string list = "manual";
  std::string column;
  std::vector<std::string> selected;
  std::uint64_t version = 0;
  std::string id;
  std::string note;
  bool force = false;
  bool dry_run = false;
  bool no_wait = false;
  size_t limit = 1000;
};

std::string read_input(const std::string& file) {
  return file == "-" ? std::string(std::istreambuf_iterator<char>(std::cin), {}) : read_file(file);
}

std::string describe_counts(const Json& result) {
  std::vector<std::string> counts;
  for (const char* name : {"added", "replaced", "removed", "unchanged"}) {
    if (result.at(name) != 0) counts.push_back(fmt::format("{} {}", result.at(name).get<size_t>(), name));
  }
  if (const size_t count = result.at("protected"))
    counts.push_back(fmt::format("{} suspended as protected", count));
  if (const size_t count = result.value("kept", 0U))
    counts.push_back(fmt::format("{} kept as later writes left them", count));
  return counts.empty() ? "no change" : fmt::to_string(fmt::join(counts, ", "));
}

void print_dry_run(const Json& result) {
  for (const Json& change : result.at("changes")) fmt::print("{}\n", change.get<std::string>());
  const size_t total = result.at("added").get<size_t>() + result.at("replaced").get<size_t>() +
                       result.at("removed").get<size_t>();
  if (const size_t more = total - result.at("changes").size())
    fmt::print("# and {} more; see --limit\n", more);
  fmt::print("# against version {}: {}\n", result.at("version").get<std::uint64_t>(),
             describe_counts(result));
  if (const double share = result.at("cut_off_share"); share > 0) {
    fmt::print("# it would cut off {:.1f}% of live clients\n", 100 * share);
  }
  if (!result.at("refusal").is_null())
    fmt::print("# it would be refused: {}\n", result.at("refusal").get<std::string>());
}

http::Request with_options(const WriteOptions& options, http::Request request) {
  request.query.insert({{"id", options.id.empty() ? fmt::format("{:016x}", secret_number()) : options.id},
                        {"note", options.note},
                        {"force", fmt::to_string(options.force)},
                        {"dry_run", fmt::to_string(options.dry_run)},
                        {"wait", fmt::to_string(!options.no_wait)},
                        {"limit", fmt::to_string(options.limit)}});
  return request;
}

void write(Context& context, const WriteOptions& options, http::Request request) {
  const Json result = Json::parse(context.call_raw(with_options(options, std::move(request))).body);
  if (options.dry_run) return context.print(result, [&] { print_dry_run(result); });
  const bool acknowledged = result.at("acknowledged");
  context.print(result, [&] {
    fmt::print("version {} {}: {}\n", result.at("version").get<std::uint64_t>(),
               acknowledged ? "acknowledged" : "stored", describe_counts(result));
  });
  if (acknowledged || options.no_wait) return;
  fmt::print(stderr, "seawall: not acknowledged yet; `seawall rules status` shows who lacks it\n");
  throw CLI::RuntimeError(1);
}

/// The shell has taken the quotes off a header's pattern.
std::string rule_of(const WriteOptions& options) {
  std::vector<std::string> words = options.words;
  for (size_t i = 3; i < words.size(); ++i) {
    const bool is_pattern = rules::is_word(words[i - 2], "header") && !rules::is_word(words[i - 3], "per");
    if (is_pattern && !words[i].starts_with('"')) words[i] = rules::as_word(words[i]);
  }
  return fmt::to_string(fmt::join(words, " "));
}

/// The rule on the command line, or those of a file, as the API takes them.
std::string changes_of(const WriteOptions& options, bool remove) {
  if (options.words.empty() == options.file.empty()) throw InputError("give either a rule or --file");
  std::string text = options.file.empty() ? rule_of(options) : read_input(options.file);
  const std::regex names_networks(R"(^(\w+ ){0,2}(as ?\d+|country)\b)", std::regex::icase);
  if (options.file.empty() && std::regex_search(text.substr(0, 64), names_networks))
    throw InputError("a country or an AS is a list: seawall rules sync LIST FILE.mmdb --select RU,AS64500");
  if (options.file.empty()) rules::parse_change(text);
  if (!remove) return text;
  std::string removals;
  for (rules::Record& change : rules::parse_changes(text)) {
    change.remove = true;
    removals += rules::to_string(change) + "\n";
  }
  return removals;
}

/// Removing a rule from the wrong list would otherwise look like success.
void check_held_by_list(Context& context, const WriteOptions& options) {
  const rules::Record wanted = rules::parse_change(rule_of(options));
  const std::string list = rules::list_name(options.list);
  const Json held =
      wanted.request
          ? context.call("GET", "/v1/rules", {{"requests", "true"}})
          : context.call("GET", "/v1/explain", {{"address", wanted.rule.match.source.address().to_string()}});
  std::vector<std::string> holders;
  for (const Json& rule : held.at("rules")) {
    if (compare_keys(rules::parse_change(rule.at("rule").get<std::string>()), wanted) == 0)
      holders.push_back(rule.at("list"));
  }
  if (std::ranges::count(holders, list) > 0) return;
  if (!holders.empty())
    throw InputError("that rule is not in '{}', but in: {}; see --list", list, fmt::join(holders, ", "));
  if (wanted.request)
    throw InputError("no request rule has exactly those conditions; see `seawall rules list`");
  throw InputError(
      "no rule has exactly that prefix and those conditions; `seawall explain` shows the ones that apply");
}

void change(Context& context, const WriteOptions& options, bool remove) {
  const std::string body = changes_of(options, remove);
  http::Query query{{"list", options.list}, {"strict", fmt::to_string(options.file.empty())}};
  if (remove && options.file.empty() && options.id.empty()) {
    check_held_by_list(context, options);
  } else if (remove) {
    query["check_list"] = "true";  // only the leader can tell a retry
  }
  write(context, options, {"POST", "/v1/rules/changes", query, body});
}

std::string list_path(const WriteOptions& options) {
  return "/v1/rules/lists/" + rules::list_name(options.list);
}

/// The user's own profile may be newer or older than the mesh's. The list "mesh" has its prefixes, beside
/// single addresses.
bool serves_ipv6(Context& context) {
  if (std::ranges::any_of(identity::Profile::load(context.directories.config).mesh.prefixes,
                          [](const Prefix& prefix) { return !prefix.address().is_v4(); }))
    return true;
  const Json held =
      context.call("GET", "/v1/rules", {{"list", "mesh"}, {"within", "::/0"}, {"limit", "250000"}});
  return std::ranges::any_of(held.at("rules"), [](const Json& rule) {
    return rules::parse_change(rule.at("rule").get<std::string>()).rule.match.source.length() < 128;
  });
}

void sync(Context& context, const WriteOptions& options) {
  http::Query query = {{"column", options.column}};
  if (!options.words.empty()) query["rule"] = fmt::to_string(fmt::join(options.words, " "));
  if (options.selected.empty() && options.file.ends_with(".mmdb"))
    throw InputError("name what to take from an MMDB file, as in --select RU,AS64500");
  write(context, options,
        {"PUT", list_path(options), query,
         options.selected.empty() ? read_input(options.file)
                                  : list_from_mmdb(options.file, options.selected, serves_ipv6(context))});
}

void undo(Context& context, const WriteOptions& options) {
  std::uint64_t version = options.version;
  if (version == 0) {
    const Json writes =
        context.call("GET", "/v1/rules/history", {{"mine", "true"}, {"limit", "1"}}).at("writes");
    if (writes.empty()) throw InputError("you have made no write; name a version");
    version = writes.front().at("version");
  }
  write(context, options, {"POST", "/v1/rules/undo", {{"version", fmt::to_string(version)}}});
}

void resume(Context& context, const Json& body = nullptr) {
  const Json stored = context.call("POST", "/v1/rules/resume", {}, body);
  const Json result =
      context.call("GET", "/v1/rules/version", {{"acknowledged", stored.at("version").dump()}});
  if (result.at("acknowledged") < stored.at("version"))
    throw Error("not acknowledged yet; see `seawall rules status`");
  context.print(result, [&] { fmt::print("version {} acknowledged\n", stored.at("version").dump()); });
}

void restore(Context& context, WriteOptions options) {
  options.no_wait = true;
  const std::string file = read_input(options.file);
  rules::read_backup(file);
  context.shun_abandoned_stores();
  const std::string body = rules::compress_backup(file);
  http::Request request = with_options(options, {"POST", "/v1/rules/restore"});
  const bool is_in_parts = body.size() > http::kMaxBodyBytes;
  const size_t part_bytes = is_in_parts ? http::kMaxBodyBytes / 2 : body.size();
  Json result;
  for (size_t offset = 0; offset < body.size(); offset += part_bytes) {
    request.body = body.substr(offset, part_bytes);
    if (is_in_parts) {
      request.query["offset"] = fmt::to_string(offset);
      request.query["more"] = fmt::to_string(offset + part_bytes < body.size());
    }
    result = Json::parse(context.call_raw(request).body);
  }
  if (result.contains("warning"))
    fmt::print(stderr, "seawall: {}\n", result.at("warning").get<std::string>());
  resume(context, {{"after_restore", true}});
}

void add_backup_commands(CLI::App& rules, Context& context) {
  auto options = std::make_shared<WriteOptions>(WriteOptions{.note = "restore"});
  CLI::App* backup =
      rules.add_subcommand("backup", "Save every list to a file")->callback([&context, options] {
        context.save(options->file, context.call_raw({"GET", "/v1/rules/backup"}).body);
      });
  backup->add_option("file", options->file, "The file to write")->type_name("FILE")->required();
  CLI::App* restoring =
      rules.add_subcommand("restore", "Make every list hold what a backup holds, as one new version");
  restoring->callback([&context, options] { restore(context, *options); });
  restoring->add_option("file", options->file, "A file that backup wrote")->type_name("FILE")->required();
  restoring->add_flag(
      "--force", options->force,
      "Even if it cuts off many live clients, has no rules, or lacks some that sites enforce");
  rules
      .add_subcommand("resume",
                      "After a loss of the controllers' store: give the sites the rules that it has now")
      ->callback([&context] {
        context.shun_abandoned_stores();
        resume(context);
      });
}

/// A subcommand with the options that every write has.
std::pair<CLI::App*, WriteOptions*> add_write(CLI::App& rules, const std::string& name,
                                              const std::string& help,
                                              std::function<void(const WriteOptions&)> run,
                                              bool only_tries = false) {
  auto options = std::make_shared<WriteOptions>(WriteOptions{.dry_run = only_tries});
  CLI::App* command = rules.add_subcommand(name, help)->callback([options, run] { run(*options); });
  command->add_flag("--force", options->force, "Even if it cuts off many live clients, or the file is empty");
  command->add_option("--limit", options->limit, "How many changes a dry run shows")
      ->type_name("COUNT")
      ->capture_default_str();
  if (!only_tries) {
    command->add_flag("--dry-run", options->dry_run, "Show what would change, and change nothing");
    command->add_flag("--no-wait", options->no_wait, "Return once it is stored, before it is acknowledged");
    command->add_option("--note", options->note, "The reason, for the audit trail");
    command->add_option("--id", options->id, "Names the write, so that running it again applies it once")
        ->type_name("NAME");
  }
  return {command, options.get()};
}

}  // namespace

void add_rules_commands(CLI::App& app, Context& context) {
  CLI::App& rules =
      *app.add_subcommand("rules", "Change and inspect the filter rules")->require_subcommand(1);
  for (const bool remove : {false, true}) {
    const auto [command, options] =
        add_write(rules, remove ? "remove" : "add",
                  remove ? "Remove a rule" : "Add a rule, or replace the one with its prefix and conditions",
                  [&context, remove](const WriteOptions& given) { change(context, given, remove); });
    command->add_option("rule", options->words, "The rule")->type_name("WORD");
    command->add_option("--file", options->file, "A file with one rule a line, or - for standard input")
        ->type_name("FILE");
    command->add_option("--list", options->list, "The list that holds it")
        ->type_name("NAME")
        ->capture_default_str();
    command->footer(kRuleHelp);
  }
  for (const bool diff : {false, true}) {
    const auto [command, options] =
        add_write(rules, diff ? "diff" : "sync",
                  diff ? "Show what sync would change" : "Make a list hold what a file holds",
                  std::bind_front(sync, std::ref(context)), diff);
    command->add_option("list", options->list, "The list's name")->type_name("NAME")->required();
    command
        ->add_option("file", options->file,
                     "Addresses, prefixes or ranges; FireHOL, Spamhaus or CSV; - for standard input")
        ->type_name("FILE")
        ->required();
    command
        ->add_option("rule", options->words,
                     "What to do with them, such as: limit 100 for 1h (default: drop)")
        ->type_name("WORD");
    command
        ->add_option("--select", options->selected,
                     "The countries and autonomous systems to take from an MMDB file, as in RU,AS64500")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->type_name("NAMES");
    command
        ->add_option("--column", options->column,
                     "The CSV column or JSON field that holds the addresses, or two columns as in 1-2")
        ->type_name("NAME");
  }
  const auto [clear, clearing] = add_write(
      rules, "clear", "Remove every rule of a list",
      [&context](const WriteOptions& given) { write(context, given, {"DELETE", list_path(given)}); });
  clear->add_option("list", clearing->list, "The list's name")->type_name("NAME")->required();
  const auto [revert, reverting] =
      add_write(rules, "undo", "Put back what a write replaced, as a new version",
                std::bind_front(undo, std::ref(context)));
  revert->add_option("version", reverting->version, "The write's version (default: your latest)")
      ->type_name("VERSION")
      // CLI11 would take a leading zero for octal.
      ->transform(
          [](const std::string& text) { return std::regex_replace(text, std::regex("^0+(?=[0-9])"), ""); })
      ->check(CLI::PositiveNumber);

  add_backup_commands(rules, context);
  add_rules_queries(app, rules, context);
  add_request_rule_queries(rules, context);
}

}  // namespace seawall::cli

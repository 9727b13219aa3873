// Looking at what reaches a site: `seawall capture`, `seawall top` and `seawall rules counts`.
#include <absl/strings/escaping.h>

#include <thread>

#include "base/error.hpp"
#include "base/random.hpp"
#include "cli/commands.hpp"
#include "cli/machines.hpp"
#include "cli/top_requests.hpp"
#include "filter/watch/capture.hpp"
#include "filter/watch/pcapng.hpp"

namespace seawall::cli {
namespace {

using http::Json;

void add_site_option(CLI::App& command, std::string& site) {
  command.add_option("site", site, "The site or machine to ask; without it, this machine")->type_name("NAME");
}

Json call_site(Context& context, const std::string& site, const std::string& method, const std::string& path,
               const http::Query& query, const Json& body = nullptr) {
  if (site.empty()) return context.call_local(method, path, query, body);
  return context.call(method, "/v1/nodes/" + site + path, query, body);
}

std::vector<std::string> machines_to_ask(Context& context, const std::string& site) {
  return site.empty() ? std::vector{site} : live_machines_of(context, site);
}

std::vector<std::string> all_live_machines(Context& context) {
  std::vector<std::string> names;
  for (const Json& machine : machines_in(context.call("GET", "/v1/status"))) {
    if (machine.at("up").get<bool>()) names.push_back(machine.at("name"));
  }
  return names;
}

struct CaptureOptions {
  std::string site;
  Path out;
  uint32_t packets = filter::CaptureRequest{}.packets;
  double seconds = to_seconds(filter::CaptureRequest{}.duration);
  uint32_t bytes = filter::CaptureRequest{}.snap_bytes;
  std::vector<std::string> verdicts;
  std::string source = "0.0.0.0/0";
};

/// The earliest of those that the site's machines capture side by side.
std::vector<Json> fetch_frames(Context& context, const CaptureOptions& options) {
  const std::string id = std::to_string(secret_number());
  const std::vector<std::string> machines = machines_to_ask(context, options.site);
  for (const std::string& machine : machines) {
    call_site(context, machine, "POST", "/v1/filter/capture", {},
              {{"id", id},
               {"packets", options.packets},
               {"seconds", options.seconds},
               {"bytes", options.bytes},
               {"verdicts", options.verdicts},
               {"source", options.source}});
  }
  std::vector<Json> frames;
  for (const std::string& machine : machines) {
    Json result;
    do {
      std::this_thread::sleep_for(200ms);
      result = call_site(context, machine, "POST", "/v1/filter/capture/result", {}, {{"id", id}});
    } while (!result.at("done").get<bool>());
    std::ranges::move(result.at("frames"), back_inserter(frames));
  }
  std::ranges::sort(frames, {}, [](const Json& frame) { return frame.at("unix_us").get<int64_t>(); });
  frames.resize(std::min<size_t>(frames.size(), options.packets));
  return frames;
}

void capture(Context& context, const CaptureOptions& options) {
  if (!is_directory(absolute(options.out).parent_path()) || is_directory(options.out)) {
    throw InputError("cannot write {}: name a file in a folder that exists", options.out.string());
  }
  const std::vector<Json> frames = fetch_frames(context, options);
  filter::Pcapng file;
  std::map<std::string, size_t> by_verdict;
  for (const Json& frame : frames) {
    const std::string verdict = frame.at("verdict");
    std::string bytes;
    absl::Base64Unescape(frame.at("base64").get<std::string>(), &bytes);
    file.add(frame.at("unix_us"), bytes, frame.at("frame_bytes"),
             fmt::format("verdict={} link={}", verdict, frame.at("link").get<std::string>()));
    ++by_verdict[verdict];
  }
  write_file(options.out, file.bytes(), 0600);
  context.print({{"file", options.out.string()}, {"packets", frames.size()}, {"verdicts", by_verdict}}, [&] {
    fmt::print("Wrote {} packets to {}\n", frames.size(), options.out.string());
    Table rows = {{"VERDICT", "PACKETS"}};
    for (const auto& [verdict, packets] : by_verdict) rows.push_back({verdict, std::to_string(packets)});
    if (!frames.empty()) print_table(rows);
  });
}

void add_capture_command(CLI::App& app, Context& context) {
  auto options = std::make_shared<CaptureOptions>();
  CLI::App& command = *app.add_subcommand("capture", "Save packets that reach a site, each with its verdict");
  add_site_option(command, options->site);
  command.add_option("-o,--out", options->out, "The pcapng file to write")->required()->type_name("FILE");
  command.add_option("-c,--packets", options->packets, "Stop after this many")->capture_default_str();
  command.add_option("--seconds", options->seconds, "Stop after this long")->capture_default_str();
  command.add_option("--bytes", options->bytes, "How much of each frame to keep")->capture_default_str();
  command
      .add_option("--verdict", options->verdicts, "Only these verdicts, or dropped, answered or forwarded")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--source", options->source, "Only from this address or prefix")->type_name("PREFIX");
  command.callback([&context, options] { capture(context, *options); });
}

void print_top(const Json& sources) {
  if (sources.empty()) return fmt::print("No source stood out in the last 10 s.\n");
  Table rows = {{"SOURCE", "PACKETS/S", "MBIT/S", "DROPPED", "MOSTLY"}};
  for (const Json& top : sources) {
    rows.push_back({top.at("source"), fmt::format("{:.0f}", top.at("packets_per_s").get<double>()),
                    fmt::format("{:.2f}", top.at("bits_per_s").get<double>() / 1e6),
                    fmt::format("{:.0f}%", top.at("dropped_share").get<double>() * 100), top.at("verdict")});
  }
  print_table(rows);
}

/// Adds one machine's list to those of others.
void merge_top(std::vector<Json>& sources, const Json& more) {
  for (const Json& top : more) {
    const auto known = std::ranges::find_if(
        sources, [&](const Json& other) { return other.at("source") == top.at("source"); });
    if (known == sources.end()) {
      sources.push_back(top);
      continue;
    }
    for (const char* rate : {"packets_per_s", "bits_per_s"})
      (*known)[rate] = known->at(rate).get<double>() + top.at(rate).get<double>();
    const double weight = top.at("packets_per_s").get<double>() / known->at("packets_per_s").get<double>();
    (*known)["dropped_share"] =
        std::lerp(known->at("dropped_share").get<double>(), top.at("dropped_share").get<double>(), weight);
  }
  std::ranges::sort(sources, std::greater(),
                    [](const Json& top) { return top.at("packets_per_s").get<double>(); });
}

void add_top_command(CLI::App& app, Context& context) {
  struct Options {
    std::string site;
    int count = 20;
    int length = 24;
    bool all = false;
    std::string by;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand(
      "top", "Show the sources that sent a site the most in the last 10 s, or the busiest kinds of request");
  add_site_option(command, options->site);
  command.add_flag("--all", options->all, "Add up every site")->excludes("site");
  command.add_option("-n,--count", options->count, "How many to show")->capture_default_str();
  command.add_option("--length", options->length, "The prefix length to group by; IPv6 has twice that")
      ->capture_default_str();
  command.add_option("--by", options->by, "Rank the whole mesh's requests by this trait")
      ->check(CLI::IsMember(rankable_traits()))
      ->excludes("site", "--length");
  command.callback([&context, options] {
    if (!options->by.empty()) return show_top_requests(context, options->by, options->count);
    std::vector<Json> sources;
    for (const std::string& machine :
         options->all ? all_live_machines(context) : machines_to_ask(context, options->site)) {
      merge_top(sources, call_site(context, machine, "GET", "/v1/filter/top",
                                   {{"count", std::to_string(options->count)},
                                    {"length", std::to_string(options->length)}}));
    }
    sources.resize(std::min<size_t>(sources.size(), options->count));
    context.print(sources, [&] { print_top(sources); });
  });
}

/// Sums over the machines that are up.
void show_counts(Context& context) {
  std::map<std::string, uint64_t> packets;
  uint64_t others = 0;
  for (const std::string& machine : all_live_machines(context)) {
    const Json counts = call_site(context, machine, "GET", "/v1/filter/counts", {});
    for (const auto& [rule, count] : counts.at("rules").items()) packets[rule] += count.get<uint64_t>();
    others += counts.at("other_rules").get<uint64_t>();
  }
  context.print({{"rules", packets}, {"other_rules", others}}, [&] {
    std::vector<std::pair<std::string, uint64_t>> sorted(packets.begin(), packets.end());
    std::ranges::sort(sorted, std::greater(), [](const auto& entry) { return entry.second; });
    if (others != 0) sorted.emplace_back("(rules for which the sites had no counter left)", others);
    Table rows = {{"PACKETS", "RULE"}};
    for (const auto& [rule, count] : sorted) rows.push_back({std::to_string(count), rule});
    sorted.empty() ? fmt::print("No count rule has matched a packet.\n") : print_table(rows);
  });
}

}  // namespace

void add_filter_commands(CLI::App& app, Context& context) {
  add_capture_command(app, context);
  add_top_command(app, context);
  app.get_subcommand("rules")
      ->add_subcommand("counts", "Show how many packets each count rule has matched")
      ->callback([&context] { show_counts(context); });
}

}  // namespace seawall::cli

// seawall attacks: the list of attacks, and the report of one.
#include <fmt/chrono.h>

#include "attacks/report.hpp"
#include "base/error.hpp"
#include "cli/clients.hpp"
#include "cli/commands.hpp"

namespace seawall::cli {
namespace {

using attacks::Report;
using http::Json;

std::string time_of(double unix_s) {
  return fmt::format("{:%F %T}", fmt::gmtime(static_cast<std::time_t>(unix_s)));
}

std::string end_of(const Report& report, double unix_s) {
  const double quiet_s = unix_s - report.last_seen_unix_s;
  if (report.ended) return time_of(report.last_seen_unix_s);
  return quiet_s > 3.5 ? fmt::format("quiet for {:.0f} s", quiet_s) : "going on";
}

std::string rate_of(const Report& report, double rate) {
  return fmt::format("{:.0f}{}/s", rate, report.kind == attacks::Kind::flood ? " packets" : "");
}

void print_list(const std::vector<Report>& reports, double unix_s) {
  if (reports.empty()) return fmt::print("No attack has been seen.\n");
  Table rows{{"ID", "START (UTC)", "END", "BURSTS", "PEAK", "ANSWERED", "WHAT"}};
  for (const Report& report : reports) {
    const attacks::Experience all = attacks::Sample{.services = report.services}.all_services();
    rows.push_back({std::to_string(report.id), time_of(report.start_unix_s), end_of(report, unix_s),
                    std::to_string(report.bursts), rate_of(report, report.peak.per_s), answered_share(all),
                    title_of(report.kind, report.vectors)});
  }
  print_table(rows);
}

Table describe_steering(const Report& report) {
  if (report.steering.empty()) return {{"Steering changed nothing."}};
  Table rows{{"STEERING", "CAUSE", "CHANGES", "THE FIRST OF THEM"}};
  for (const attacks::SteeringStep& step : report.steering) {
    rows.push_back({time_of(step.unix_s), step.cause + (step.advice ? " (advice)" : ""),
                    std::to_string(step.changes), fmt::to_string(fmt::join(step.first_changes, "; "))});
  }
  if (const size_t more = report.steering_steps - report.steering.size())
    rows.push_back({fmt::format("and {} more", more)});
  return rows;
}

void print_report(const Report& report, double unix_s) {
  fmt::print("Attack {}: {}\n", report.id, title_of(report.kind, report.vectors));
  const Table facts{
      {"Start (UTC)", time_of(report.start_unix_s)},
      {"End", end_of(report, unix_s)},
      {"Active",
       fmt::format("{:.0f} s, in {} burst{}", report.active_s, report.bursts, report.bursts == 1 ? "" : "s")},
      {"Peak", rate_of(report, report.peak.per_s)},
      {"Offered to sites",
       fmt::format("up to {:.3f} Gbit/s and {:.3f} Mpps, clients included",
                   report.peak.offered_bits_per_s / 1e9, report.peak.offered_packets_per_s / 1e6)},
      {"Connections refused", fmt::format("about {:.0f}", report.refused_connections)},
      {"Delayed by full links", fmt::format("about {:.0f} requests, and {:.1f}% at worst",
                                            report.late_requests, 100 * report.peak.late_share)},
      {"Bans", fmt::format("{:.0f}", report.bans)}};
  Table vectors{{"VECTOR", "SHARE"}};
  for (const auto& [vector, amount] : attacks::largest_of(report.vectors, SIZE_MAX))
    vectors.push_back({vector, fmt::format("{:.1f}%", 100 * amount / attacks::sum_of(report.vectors))});
  Table sources{{"SOURCE", "PEAK"}};
  for (const auto& [source, rate] : attacks::largest_of(report.sources, SIZE_MAX))
    sources.push_back({source, rate_of(report, rate)});
  if (report.sources.empty()) sources = {{"No source stood out."}};
  print_tables({facts, describe_services(report.services, "")});
  print_tables(describe_signature(report.requests));
  print_tables({vectors, sources, describe_steering(report)});
}

}  // namespace

void add_attacks_command(CLI::App& app, Context& context) {
  CLI::App* command = app.add_subcommand("attacks", "List the attacks, the newest first, or report on one");
  const CLI::Option* id =
      command->add_option("id", "The attack to report on")->type_name("ID")->check(CLI::Range(1, INT_MAX));
  command->callback([&context, id] {
    const Json answer = context.call("GET", "/v1/attacks");
    const std::vector<Report> reports = answer.at("attacks");
    if (!*id) return context.print(answer, [&] { print_list(reports, answer.at("unix_s")); });
    const auto report = std::ranges::find(reports, id->as<std::uint64_t>(), &Report::id);
    if (report == reports.end())
      throw InputError("there is no report of attack {}; see `seawall attacks`", id->as<int>());
    context.print(*report, [&] { print_report(*report, answer.at("unix_s")); });
  });
}

}  // namespace seawall::cli

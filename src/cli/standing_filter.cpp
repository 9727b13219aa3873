// `seawall steering standing-filter`: what to ask of a neighbour that takes no Flowspec.
#include "announce/flowspec.hpp"
#include "cli/commands.hpp"
#include "identity/profile.hpp"

namespace seawall::cli {
namespace {

http::Json to_json(const announce::Ranges& ranges) {
  http::Json list;
  for (const auto [first, last] : ranges) list.push_back({first, last});
  return list;
}

std::string cell(const announce::Ranges& ranges) {
  return ranges.empty() ? "any" : to_string(ranges);
}

void show_standing_filter(const Context& context) {
  http::Json list = http::Json::array();
  Table rows = {{"DROP TO", "PROTOCOL", "TO PORT", "ICMP TYPE", "ICMP CODE", "PACKETS"}};
  for (const auto& rule : announce::junk_rules(identity::Profile::load(context.directories.config).mesh)) {
    list.push_back({{"destination", rule.destination.to_string()},
                    {"protocols", to_json(rule.protocols)},
                    {"destination_ports", to_json(rule.ports)},
                    {"icmp_types", to_json(rule.icmp_types)},
                    {"icmp_codes", to_json(rule.icmp_codes)},
                    {"only_fragments", rule.only_fragments}});
    rows.push_back({rule.destination.to_string(), cell(rule.protocols), cell(rule.ports),
                    cell(rule.icmp_types), cell(rule.icmp_codes),
                    rule.only_fragments ? "fragments, also the first" : "all"});
  }
  context.print({{"drop", list}}, [&] {
    print_table(rows);
    fmt::print(
        "\nAsk each neighbour to drop these, in any order, on its port towards you, and to pass all else.\n"
        "Have the filter changed before you add a service on another port.\n");
  });
}

}  // namespace

void add_standing_filter_command(CLI::App& steering, Context& context) {
  steering.add_subcommand("standing-filter", "Print the filter to ask of a neighbour that takes no Flowspec")
      ->callback([&context] { show_standing_filter(context); });
}

}  // namespace seawall::cli

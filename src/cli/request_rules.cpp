// What only gateways know about request rules: `seawall rules requests` and `seawall rules account`.
#include <fmt/format.h>

#include <iostream>

#include "cli/machines.hpp"
#include "cli/rules.hpp"

namespace seawall::cli {
namespace {

using http::Json;

void show_requests(Context& context) {
  std::map<std::string, std::map<std::string, std::uint64_t>> sums;
  const std::vector<std::string> gateways = live_gateways(context);
  for (const std::string& gateway : gateways) {
    const Json rules = context.call("GET", gateway + "/v1/request-rules");
    for (const auto& [rule, counts] : rules.items()) {
      ++sums[rule]["gateways"];
      for (const char* name : {"matched", "refused"})
        sums[rule][name] += counts.at(name).get<std::uint64_t>();
    }
  }
  context.print({{"rules", sums}}, [&] {
    Table rows = {{"MATCHED", "REFUSED", "GATEWAYS", "RULE"}};
    for (const auto& [rule, sum] : sums) {
      rows.push_back({std::to_string(sum.at("matched")), std::to_string(sum.at("refused")),
                      fmt::format("{} of {}", sum.at("gateways"), gateways.size()), rule});
    }
    sums.empty() ? fmt::print("No gateway has a request rule.\n") : print_table(rows);
  });
}

void show_account(Context& context) {
  const std::string credential(std::istreambuf_iterator<char>(std::cin), {});
  const Json result = Json::parse(
      context.call_raw({"POST", live_gateways(context).front() + "/v1/account", {}, credential}).body);
  context.print(result, [&] { fmt::print("{}\n", result.at("account").get<std::string>()); });
}

}  // namespace

void add_request_rule_queries(CLI::App& rules, Context& context) {
  rules.add_subcommand("requests", "Show how many requests each request rule has matched and refused")
      ->callback([&context] { show_requests(context); });
  rules.add_subcommand("account", "Print the digest by which rules name the credential on standard input")
      ->callback([&context] { show_account(context); });
}

}  // namespace seawall::cli

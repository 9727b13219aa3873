#include "cli/clients.hpp"

#include <fmt/format.h>

namespace seawall::cli {
namespace {

std::string wait_of(const attacks::Experience& got, double quantile) {
  const auto wait_s = got.wait_s(quantile);
  if (!wait_s) return "-";
  if (*wait_s >= to_seconds(kWaitBounds.back())) return fmt::format("over {:.0f} s", *wait_s);
  return fmt::format("{:.0f} ms", 1000 * *wait_s);
}

}  // namespace

std::string answered_share(const attacks::Experience& got) {
  return got.of_clients() > 0 ? fmt::format("{:.1f}%", 100 * got[Served::answered] / got.of_clients()) : "-";
}

Table describe_services(const std::map<std::string, attacks::Experience>& services, const std::string& unit) {
  Table rows{{"SERVICE", "ANSWERED" + unit, "SHARE", "REFUSED" + unit, "FAILED" + unit, "WAIT P50",
              "WAIT P99", "BOTS REFUSED" + unit}};
  for (const auto& [name, got] : services) {
    const auto count = [](double value) {
      return fmt::format("{:.{}f}", value, value > 0 && value < 1 ? 1 : 0);
    };
    rows.push_back({name, count(got[Served::answered]), answered_share(got), count(got[Served::refused]),
                    count(got[Served::failed]), wait_of(got, 0.5), wait_of(got, 0.99),
                    count(got[Served::bot])});
  }
  return rows;
}

Row rate_headings(const Row& more) {
  Row row{"REQUESTS/S", "USUAL", "REFUSED/S"};
  std::ranges::copy(more, back_inserter(row));
  return row;
}

Row rate_row(const attacks::RequestRates& rates, const Row& more) {
  Row row;
  for (const double rate : {rates.per_s, rates.usual_per_s, rates.refused_per_s})
    row.push_back(fmt::format("{:.{}f}", rate, rate > 0 && rate < 10 ? 1 : 0));
  std::ranges::copy(more, back_inserter(row));
  return row;
}

std::string shown_value(const std::string& value) {
  return value.empty() ? "(none)" : value;
}

std::vector<Table> describe_signature(const attacks::Signature& signature) {
  if (signature.is_empty()) return {};
  static const std::map<std::string, std::string> meanings{
      {"known", "known: within their history"},
      {"new", "new: their first requests"},
      {"insistent", "insistent: they keep asking, beyond any history"}};
  Table sources{rate_headings({"SOURCES"})};
  for (const auto& [kind, rates] : signature.sources)
    sources.push_back(rate_row(rates, {meanings.contains(kind) ? meanings.at(kind) : kind}));
  if (signature.traits.empty())
    return {sources, {{"No trait sets the excess apart from customers' requests."}}};

  Table traits{rate_headings({"TRAIT", "VALUE"})};
  for (const attacks::TraitRates& each : signature.traits)
    traits.push_back(rate_row(each, {each.trait, shown_value(each.value)}));
  const auto rule = signature.rule();
  if (!rule) return {traits, sources, {{"No request rule can name these traits."}}};
  return {traits,
          sources,
          {{fmt::format("This rule matches them, and up to {:.1f} of customers' {:.0f} requests a second:",
                        rule->usual_per_s, signature.all.usual_per_s)},
           {fmt::format("  seawall rules add '{}'", rule->text)}}};
}

}  // namespace seawall::cli

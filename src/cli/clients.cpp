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

}  // namespace seawall::cli

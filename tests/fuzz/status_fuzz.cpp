// What a site or a gateway could report to the controllers. Each line is one report.
#include <absl/strings/str_split.h>

#include "attacks/condition.hpp"
#include "attacks/meter.hpp"
#include "attacks/report.hpp"

using namespace seawall;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  attacks::Meter meter;
  attacks::Report report;
  Instant now{1000s};
  const std::vector<std::string> lines = absl::StrSplit(std::string(data, data + size), '\n');
  for (const std::string& line : lines) {
    const attacks::Json status = attacks::Json::parse(line, nullptr, false);
    meter.on_status({1}, config::Role::site, status, now += 1s);
    meter.on_status({3}, config::Role::gateway, status, now);
    const attacks::Sample sample = meter.sample(now);
    attacks::describe_traffic(sample);
    report.add_attack(sample, 1);
    report.add_effect(sample, 1);
  }
  // The next leader must be able to read it.
  attacks::Json::parse(attacks::Json(report).dump()).get_to(report);
  return 0;
}

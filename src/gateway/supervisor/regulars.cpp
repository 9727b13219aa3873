#include "gateway/supervisor/regulars.hpp"

#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

namespace seawall::gateway {
namespace {

// Each further line has an address and, from version 2, its requests a second.
constexpr std::string_view kVersion1 = "seawall regulars 1";
constexpr std::string_view kVersion2 = "seawall regulars 2";
constexpr float kRateInVersion1 = 10;

/// Of a site, which gets much the same list from every gateway.
constexpr Duration kTimeForAPrefix = 40us;
constexpr float kLeastRate = 1;
constexpr double kAgeOfTheFile = 20;  // seconds

}  // namespace

Regulars::Regulars(Loop& loop, Path file, admission::Sources& sources)
    : file_(loop, std::move(file)),
      sources_(sources),
      saved_(fmt::format("{}\n", kVersion2)),
      saving_(loop, 20s, [this](Instant now) { save(now); }) {
  load();
}

std::optional<std::vector<Prefix>> Regulars::for_sites(const config::MeshConfig& config, Instant now) {
  if (now < next_for_sites_) return std::nullopt;
  std::vector<Prefix> prefixes = config.gateway.partners;
  for (const auto& [source, rate] : sources_.regulars(admission::Sources::kRegularRate, now)) {
    if (sources_.judge(source, {}, now).standing < admission::Standing::regular) continue;
    prefixes.push_back(admission::prefix_of(source));
  }
  next_for_sites_ =
      now + std::max<Duration>(10s, kTimeForAPrefix * std::ssize(prefixes) * std::ssize(config.gateways()));
  return prefixes;
}

void Regulars::load() {
  std::ifstream file(file_.path());
  std::string line;
  if (!std::getline(file, line) || (line != kVersion1 && line != kVersion2)) return;
  saved_.clear();
  // These rates show what is usual. Without that, their sources' retries would count against them.
  if (file.peek() != EOF) sources_.inherit_age(kAgeOfTheFile);
  while (std::getline(file, line)) {
    std::istringstream words(line);
    std::string text;
    float rate = 0;
    if (!(words >> text >> rate)) rate = kRateInVersion1;
    if (const auto address = IpAddress::parse(text); address && rate > 0 && rate < 1e9)
      sources_.restore({admission::source_of(*address).value, rate}, Clock::now());
  }
}

void Regulars::save(Instant now) {
  std::string text = fmt::format("{}\n", kVersion2);
  for (const auto& [source, rate] : sources_.regulars(kLeastRate, now))
    text += fmt::format("{} {:.0f}\n", admission::address_of(source).to_string(), rate);
  if (text != saved_) file_.save(saved_ = text);
}

}  // namespace seawall::gateway

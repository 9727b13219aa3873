#include "attacks/sample.hpp"

#include <numeric>

namespace seawall::attacks {
namespace {

// Scanners, and the stray packets of a gateway that has died, stay below these. See
// journal/decisions/operation/attack-reports.md.
constexpr double kLeastFloodPackets = 1000;
constexpr double kNoiseAtAMachine = 200;
constexpr double kLeastFloodShare = 0.5;  // of the clean packets
constexpr double kLeastFloodShareBehindFullLinks = 0.05;
constexpr double kLeastBots = 5;
constexpr double kLeastBotRequestShare = 0.05;
constexpr double kLeastIdleShare = 0.25;

void add_rates(Rates& sum, const Rates& more, double factor) {
  for (const auto& [name, rate] : more) sum[name] += factor * rate;
}

double rate_of(const Rates& rates, const std::string& name) {
  return rates.contains(name) ? rates.at(name) : 0;
}

}  // namespace

double sum_of(const Rates& rates) {
  return std::transform_reduce(rates.begin(), rates.end(), 0.0, std::plus(),
                               [](const auto& entry) { return entry.second; });
}

std::vector<std::pair<std::string, double>> largest_of(const Rates& rates, size_t count) {
  std::vector<std::pair<std::string, double>> sorted(rates.begin(), rates.end());
  std::ranges::sort(sorted, std::greater(), [](const auto& entry) { return entry.second; });
  sorted.resize(std::min(count, sorted.size()));
  return sorted;
}

void Experience::add(const Experience& more, double factor) {
  for (size_t i = 0; i < requests.size(); ++i) requests[i] += factor * more.requests[i];
  for (size_t i = 0; i < waits.size(); ++i) waits[i] += factor * more.waits[i];
}

double Experience::of_clients() const {
  return (*this)[Served::answered] + (*this)[Served::refused] + (*this)[Served::failed];
}

std::optional<double> Experience::wait_s(double quantile) const {
  double rank = quantile * std::reduce(waits.begin(), waits.end());
  if (rank <= 0) return std::nullopt;
  double from_s = 0;
  for (size_t i = 0; i < kWaitBounds.size(); rank -= waits[i++]) {
    if (rank <= waits[i]) return std::lerp(from_s, to_seconds(kWaitBounds[i]), rank / waits[i]);
    from_s = to_seconds(kWaitBounds[i]);
  }
  return from_s;
}

void to_json(Json& json, const Experience& experience) {
  for (size_t i = 0; i < kServedNames.size(); ++i) json[kServedNames[i]] = experience.requests[i];
  json["waits"] = experience.waits;
  for (const auto& [key, quantile] : {std::pair("wait_p50_s", 0.5), {"wait_p99_s", 0.99}}) {
    const auto wait_s = experience.wait_s(quantile);
    json[key] = wait_s ? Json(*wait_s) : Json();
  }
}

void from_json(const Json& json, Experience& experience) {
  for (size_t i = 0; i < kServedNames.size(); ++i) experience.requests[i] = json.at(kServedNames[i]);
  json.at("waits").get_to(experience.waits);
}

void Sample::add(const Sample& more, double factor) {
  for (const auto rate :
       {&Sample::machines, &Sample::offered_bits, &Sample::offered_packets, &Sample::clean_packets,
        &Sample::connections, &Sample::refused_connections, &Sample::failed_handshakes, &Sample::rejected,
        &Sample::bans, &Sample::late_share, &Sample::lost_share})
    this->*rate += factor * more.*rate;
  add_rates(unanswered, more.unanswered, factor);
  for (const auto signs : {&Sample::flood, &Sample::bots}) {
    add_rates((this->*signs).vectors, (more.*signs).vectors, factor);
    add_rates((this->*signs).sources, (more.*signs).sources, factor);
  }
  for (const auto& [name, experience] : more.services) services[name].add(experience, factor);
}

Experience Sample::all_services() const {
  Experience all;
  for (const auto& [name, experience] : services) all.add(experience, 1);
  return all;
}

// A full link passes only part of its flood.
bool Sample::shows(Kind kind) const {
  if (kind == Kind::flood) {
    const double share = late_share > kNotableShare ? kLeastFloodShareBehindFullLinks : kLeastFloodShare;
    return sum_of(flood.vectors) >=
           std::max(kLeastFloodPackets + kNoiseAtAMachine * machines, share * clean_packets);
  }
  return rate_of(bots.vectors, "requests") >=
             std::max(kLeastBots, kLeastBotRequestShare * all_services().of_clients()) ||
         rate_of(bots.vectors, "idle_connections") >= std::max(kLeastBots, kLeastIdleShare * connections);
}

}  // namespace seawall::attacks

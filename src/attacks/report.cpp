#include "attacks/report.hpp"

#include <fmt/format.h>

namespace seawall::attacks {
namespace {

constexpr size_t kMostSources = 10;
constexpr size_t kMostSteps = 20;
constexpr double kNearThePeak = 0.5;

void raise(double& peak, double value) {
  peak = std::max(peak, value);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SteeringStep, unix_s, cause, advice, changes, first_changes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report::Peak, per_s, offered_bits_per_s, offered_packets_per_s, late_share)

namespace fields {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, id, kind, start_unix_s, last_seen_unix_s, active_s, bursts, peak,
                                   vectors, sources, bans, steering_steps, steering, services,
                                   refused_connections, late_requests)
}

void to_json(Json& json, const Report& report) {
  fields::to_json(json, report);
  json["end_unix_s"] = report.ended ? Json(report.last_seen_unix_s) : Json();
  json["title"] = title_of(report.kind, report.vectors);
  if (!report.requests.is_empty()) json["requests"] = report.requests;
}

void from_json(const Json& json, Report& report) {
  fields::from_json(json, report);
  report.ended = !json.at("end_unix_s").is_null();
  report.requests = json.value("requests", Signature());
}

void Report::add_attack(const Sample& sample, double seconds) {
  const Signs& signs = sample.signs(kind);
  active_s += seconds;
  raise(peak.per_s, sum_of(signs.vectors));
  raise(peak.offered_bits_per_s, sample.offered_bits);
  raise(peak.offered_packets_per_s, sample.offered_packets);
  for (const auto& [vector, rate] : signs.vectors) vectors[vector] += rate * seconds;
  for (const auto& [source, rate] : signs.sources) raise(sources[source], rate);
  const auto busiest = largest_of(sources, kMostSources);
  sources = {busiest.begin(), busiest.end()};
  // A flood's traits fade after it, and the fading ones must not replace them.
  if (kind == Kind::bots && !sample.requests.is_empty() && sum_of(signs.vectors) >= kNearThePeak * peak.per_s)
    requests = sample.requests;
}

void Report::add_effect(const Sample& sample, double seconds) {
  for (const auto& [name, experience] : sample.services) services[name].add(experience, seconds);
  refused_connections += sample.refused_connections * seconds;
  late_requests += sample.late_share * sample.all_services().of_clients() * seconds;
  raise(peak.late_share, sample.late_share);
  if (kind == Kind::bots) bans += sample.bans * seconds;
}

void Report::add_step(const SteeringStep& step) {
  if (++steering_steps <= kMostSteps) steering.push_back(step);
}

std::string title_of(Kind kind, const Rates& vectors) {
  static const std::map<std::string, std::string_view> words = {{"syn", "SYN"},
                                                                {"stray_tcp", "stray TCP"},
                                                                {"not_tcp", "UDP or other"},
                                                                {"fragments", "fragment"},
                                                                {"malformed", "malformed"},
                                                                {"blocked", "blocked"},
                                                                {"over_limit", "rate-limited"},
                                                                {"requests", "request flood"},
                                                                {"idle_connections", "idle connections"}};
  constexpr double kShareInTitle = 0.15;
  std::vector<std::string_view> notable;
  for (const auto& [vector, amount] : largest_of(vectors, 3)) {
    if (amount >= kShareInTitle * sum_of(vectors) && words.contains(vector))
      notable.push_back(words.at(vector));
  }
  if (kind == Kind::bots) return fmt::format("Bot attack ({})", fmt::join(notable, ", "));
  if (notable.size() != 1) return fmt::format("Mixed flood ({})", fmt::join(notable, ", "));
  std::string title = fmt::format("{} flood", notable.front());
  title.front() = static_cast<char>(std::toupper(title.front()));
  return title;
}

}  // namespace seawall::attacks

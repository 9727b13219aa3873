#include "attacks/history.hpp"

#include <set>

namespace seawall::attacks {
namespace {

/// Short in JSON.
double rounded(double value) {
  return std::round(value * 1000) / 1000;
}

}  // namespace

void History::add(const Sample& sample, Instant now) {
  recent_.push_back(sample);
  if (recent_.size() > kSamplesInAPoint) recent_.pop_front();
  if (++since_point_ < kSamplesInAPoint) return;
  since_point_ = 0;
  Sample& point = points_.emplace_back(now, recent()).second;
  point.flood.sources.clear();
  point.bots.sources.clear();
  point.requests = {};
  while (now - points_.front().first > 1h) points_.pop_front();
}

Sample History::recent() const {
  Sample mean;
  for (const Sample& sample : recent_) mean.add(sample, 1.0 / recent_.size());
  if (recent_.empty()) return mean;
  mean.requests = recent_.back().requests;
  mean.unanswered = recent_.back().unanswered;
  return mean;
}

std::optional<Experience> History::last_served(const std::string& service) const {
  for (auto point = points_.rbegin(); point != points_.rend() && points_.back().first - point->first < 1min;
       ++point) {
    const auto found = point->second.services.find(service);
    if (found != point->second.services.end() && found->second.of_clients() > 0) return found->second;
  }
  return std::nullopt;
}

Json History::describe(Instant now) const {
  Json columns{{"services", Json::object()}};
  std::set<std::string> services;
  for (const auto& [at, point] : points_) {
    for (const auto& [name, experience] : point.services) services.insert(name);
  }
  for (const auto& [at, point] : points_) {
    for (const auto& [name, value] : {std::pair("age_s", to_seconds(now - at)),
                                      {"offered_bits_per_s", point.offered_bits},
                                      {"flood_packets_per_s", sum_of(point.flood.vectors)},
                                      {"bots_per_s", sum_of(point.bots.vectors)},
                                      {"refused_connections_per_s", point.refused_connections},
                                      {"late_share", point.late_share}})
      columns[name].push_back(rounded(value));
    for (const std::string& name : services) {
      const Experience got = point.services.contains(name) ? point.services.at(name) : Experience();
      Json& service = columns["services"][name];
      for (const Served served : {Served::answered, Served::refused, Served::failed})
        service[kServedNames[static_cast<size_t>(served)]].push_back(rounded(got[served]));
      service["wait_p99_s"].push_back(rounded(got.wait_s(0.99).value_or(0)));
    }
  }
  return columns;
}

}  // namespace seawall::attacks

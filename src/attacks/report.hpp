// What is kept of an attack. Its JSON is both the API's and the store's; docs/reference/api.md lists the
// fields.
#pragma once

#include "attacks/sample.hpp"

namespace seawall::attacks {

struct SteeringStep {
  double unix_s = 0;
  std::string cause;
  bool advice = false;
  size_t changes = 0;
  std::vector<std::string> first_changes;
};

struct Report {
  struct Peak {
    double per_s = 0;  ///< Of all its vectors together.
    double offered_bits_per_s = 0;
    double offered_packets_per_s = 0;
    double late_share = 0;
  };

  std::uint64_t id = 0;
  Kind kind = Kind::flood;
  double start_unix_s = 0;
  double last_seen_unix_s = 0;
  bool ended = false;
  double active_s = 0;
  int bursts = 0;
  Peak peak;
  Rates vectors;       ///< Totals.
  Rates sources;       ///< The peak rates of the busiest.
  Signature requests;  ///< Of bots: the latest that was near the peak.
  double bans = 0;
  size_t steering_steps = 0;
  std::vector<SteeringStep> steering;  ///< The first of them.
  /// These are totals from the start until it was last seen, pauses included.
  std::map<std::string, Experience> services;
  double refused_connections = 0;
  double late_requests = 0;

  void add_attack(const Sample& sample, double seconds);
  void add_effect(const Sample& sample, double seconds);
  void add_step(const SteeringStep& step);
};

/// Adds "end_unix_s" and "title".
void to_json(Json& json, const Report& report);
void from_json(const Json& json, Report& report);

/// Such as "SYN flood", by the vectors that make up most of it.
std::string title_of(Kind kind, const Rates& vectors);

}  // namespace seawall::attacks

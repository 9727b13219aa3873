#include "flows/gateway/help_rate.hpp"

#include <algorithm>

namespace seawall::flows {
namespace {

/// A stall takes about this many packets a second.
constexpr double kMostForEachFlow = 10;
constexpr size_t kLeastFlows = 100;
/// However congested the mesh is, a shard may send the larger of these. The first covers its routine probes.
constexpr double kLeastForEachFlow = 0.25;
constexpr double kHarmlessRate = 5000;

constexpr double kRise = 1.06;
constexpr double kFallWhenCongested = 0.8;
constexpr double kFallWhenUnused = 0.98;

constexpr Duration kLongQueue = 50ms;
/// For each adjustment, so that a path which has become longer stops counting as a queue.
constexpr Duration kForgetting = 1ms;
/// Nudges leave through all sites alike, so fewer than this share have troubles of their own.
constexpr double kCongestedShare = 0.1;

}  // namespace

void HelpRate::note_site(const mesh::Peer& site, bool is_short_of_cpu) {
  Duration& unloaded = unloaded_round_trips_.try_emplace(site.id, site.round_trip).first->second;
  unloaded = std::min(unloaded + kForgetting, site.round_trip);
  ++sites_;
  if (is_short_of_cpu || site.round_trip > unloaded + kLongQueue) ++congested_sites_;
}

void HelpRate::adjust(size_t flows, bool is_all_used) {
  const bool is_congested =
      static_cast<double>(congested_sites_) > kCongestedShare * static_cast<double>(sites_);
  sites_ = congested_sites_ = 0;
  const double change = is_all_used ? kRise : kFallWhenUnused;
  allowed_ = packets_per_s(flows) * (is_congested ? kFallWhenCongested : change);
}

double HelpRate::packets_per_s(size_t flows) const {
  const auto counted = static_cast<double>(std::max(flows, kLeastFlows));
  return std::min(std::max({allowed_, kHarmlessRate, kLeastForEachFlow * counted}),
                  kMostForEachFlow * counted);
}

}  // namespace seawall::flows

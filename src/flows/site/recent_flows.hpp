// The flows that this site has carried in the last few seconds.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/directory/directory.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {

class RecentFlows {
 public:
  /// Outlasts the wait for a verdict on a gateway.
  static constexpr Duration kMemory = 5s;

  struct Sighting {
    RunId run;
    std::uint32_t acknowledgement = 0;
    Link link = kAnyLink;
    Instant reported;
  };

  /// True at most once a second for each flow.
  bool note(const packet::Flow& flow, RunId run, std::uint32_t acknowledgement, Link link, Instant now) {
    Sighting& sighting = newer_[flow];
    const bool is_news = now - sighting.reported >= 1s;
    sighting = {run, acknowledgement, link, is_news ? now : sighting.reported};
    return is_news;
  }

  void tick(Instant now) {
    if (now < next_turn_) return;
    next_turn_ = now + kMemory;
    older_ = std::exchange(newer_, {});
  }

  void for_each(const std::function<void(const packet::Flow&, const Sighting&)>& visit) const {
    for (const auto& [flow, sighting] : newer_) visit(flow, sighting);
    for (const auto& [flow, sighting] : older_) {
      if (!newer_.contains(flow)) visit(flow, sighting);
    }
  }

 private:
  absl::flat_hash_map<packet::Flow, Sighting> newer_;
  absl::flat_hash_map<packet::Flow, Sighting> older_;
  Instant next_turn_;
};

}  // namespace seawall::flows

// Which ways in are losing packets, as far as one gateway can tell from its own connections.
#pragma once

#include "flows/gateway/reply_router.hpp"

namespace seawall::flows {

class LinkLosses {
 public:
  void note_arrival(WayIn way) {
    if (const auto found = losses_.find(way); found != losses_.end()) found->second *= 1 - kWeightOfAPacket;
  }
  /// The gateway had to repeat a segment or a probe.
  void note_loss(WayIn way) {
    double& loss = losses_[way];
    loss += kWeightOfAPacket * (1 - loss);
  }
  /// Holds for all its links, until the next fade().
  void note_lossy_backhaul(mesh::NodeId site) { lossy_sites_.insert(site); }
  /// Call five times a second, so that a way which nobody takes any more is forgiven.
  void fade() {
    lossy_sites_.clear();
    for (auto& [way, loss] : losses_) loss *= kFading;
    absl::erase_if(losses_, [](const auto& entry) { return entry.second < kWeightOfAPacket / 2; });
  }

  [[nodiscard]] bool is_full(WayIn way) const {
    const auto found = losses_.find(way);
    return (found != losses_.end() && found->second > kTroubledLoss) || lossy_sites_.contains(way.site);
  }
  [[nodiscard]] bool any_is_full() const {
    return !lossy_sites_.empty() ||
           std::ranges::any_of(losses_, [](const auto& entry) { return entry.second > kTroubledLoss; });
  }

  static constexpr double kTroubledLoss = 0.2;

 private:
  static constexpr double kWeightOfAPacket = 1.0 / 16;
  static constexpr double kFading = 0.99;

  absl::flat_hash_map<WayIn, double> losses_;
  absl::flat_hash_set<mesh::NodeId> lossy_sites_;
};

}  // namespace seawall::flows

// The supervisor's part in taking up the connections that its predecessor left, if it had one.
#pragma once

#include "flows/gateway_end.hpp"
#include "gateway/handover/legacy.hpp"
#include "gateway/supervisor/supervisor.hpp"

namespace seawall::gateway {

class Inheritance {
 public:
  Inheritance(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
              std::optional<Legacy> legacy);

  /// Whether their requests still wait for the gateway to be able to serve them.
  [[nodiscard]] bool is_under_way() const { return is_under_way_; }
  void when_over(std::function<void()> then);

 private:
  void give_to(size_t shard);
  void tick(Instant now);

  Supervisor& supervisor_;
  bool is_under_way_;
  Instant began_ = Clock::now();
  std::vector<std::deque<Legacy::Connection>> by_shard_;
  std::vector<UniqueFd> stores_;
  std::function<void()> then_ = [] {};
  Timer timer_;
};

}  // namespace seawall::gateway

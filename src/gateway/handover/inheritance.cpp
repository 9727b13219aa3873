#include "gateway/handover/inheritance.hpp"

#include <spdlog/spdlog.h>

#include "flows/directory/changes.hpp"
#include "flows/tunnel.hpp"

namespace seawall::gateway {

constexpr Duration kTickPeriod = 20ms;
/// A gateway that cannot serve by then sends the requests on detours, or refuses them.
constexpr Duration kLongestHold = 8s;

Inheritance::Inheritance(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
                         std::optional<Legacy> legacy)
    : supervisor_(supervisor),
      is_under_way_(legacy),
      by_shard_(supervisor.shards().size()),
      timer_(node.loop(), std::bind_front(&Inheritance::tick, this)) {
  supervisor.shards().on_start([this](ipc::ShardId shard) { give_to(shard.index); });
  if (!legacy) return;
  spdlog::info("taking over {} connections", legacy->connections.size());
  stores_ = std::move(legacy->stores);
  std::string& flows = *legacy->header.mutable_flows();
  for (Legacy::Connection& connection : legacy->connections) {
    if (connection.state.has_lingers_until_ns()) {
      auto& of_shard = by_shard_[connection.application.get() % by_shard_.size()];
      of_shard.push_back(std::move(connection));
      continue;
    }
    const std::string& opening = connection.state.tcp().opening();
    const std::vector<flows::Change> changes = flows::read_changes(opening);
    if (changes.size() != 1) continue;
    flows::append_change(flows, true, changes[0].flow, changes[0].cookie);
    const mesh::Address shard = flows::lane_of(node.mesh(), node.self().id, changes[0].flow);
    by_shard_.at(mesh::packet_lane_index(shard.lane)).push_back(std::move(connection));
  }
  tunnels.inherit({legacy->header.run()}, flows);
  timer_.set(began_);
}

// Each connection is given out once. If the shard dies, a second copy would repeat its TLS nonces.
void Inheritance::give_to(size_t shard) {
  handover::Order order;
  order.set_brings_store(true);
  for (const UniqueFd& store : stores_)
    supervisor_.shards().send(shard, ipc::Subject::handover, order.SerializeAsString(), {store.get()});
  order.Clear();
  for (auto& left = by_shard_[shard]; !left.empty(); left.pop_front()) {
    auto& [state, application] = left.front();
    *order.mutable_resume() = std::move(state);
    supervisor_.shards().send(shard, ipc::Subject::handover, order.SerializeAsString(),
                              application ? std::vector{application.get()} : std::vector<int>());
  }
  supervisor_.shards().send(shard, ipc::Subject::handover, handover::Order().SerializeAsString());
  if (std::ranges::all_of(by_shard_, std::ranges::empty)) stores_.clear();
}

void Inheritance::when_over(std::function<void()> then) {
  then_ = std::move(then);
  if (!is_under_way_) then_();
}

void Inheritance::tick(Instant now) {
  if (!supervisor_.can_serve() && now - began_ < kLongestHold) return timer_.set(now + kTickPeriod);
  spdlog::info("serving the inherited connections after {:.1f} s", to_seconds(now - began_));
  is_under_way_ = false;
  handover::Order order;
  order.set_step(handover::Order::RELEASE);
  supervisor_.shards().broadcast(ipc::Subject::handover, order.SerializeAsString());
  then_();
}

}  // namespace seawall::gateway

#include "gateway/handover/departure.hpp"

#include <spdlog/spdlog.h>

namespace seawall::gateway {

using handover::Order;

constexpr Duration kTickPeriod = 10ms;
/// New requests wait this long for the slowest one in flight. With the exec, it must leave time for an answer
/// or a refusal within 2 s.
constexpr Duration kLongestHold = 800ms;
constexpr Duration kThinning = 5s;
/// For a site that is reachable, and loses most packets.
constexpr Duration kLongestTelling = 2s;
/// For the voter's resignation and the access log's last lines.
constexpr Duration kLeastTelling = 100ms;

Departure::Departure(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels)
    : node_(node),
      supervisor_(supervisor),
      tunnels_(tunnels),
      timer_(node.loop(), std::bind_front(&Departure::tick, this)) {
  supervisor.shards().on_receive(ipc::Subject::handover, std::bind_front(&Departure::receive, this));
  // Its replacement has no connections, since the door is shut.
  supervisor.shards().on_exit([this](ipc::ShardId shard) { awaited_.erase(shard.index); });
}

void Departure::begin() {
  began_ = Clock::now();
  enter(Stage::shutting);
  timer_.set(began_);
}

bool Departure::give_up() {
  if (stage_ >= Stage::parking) return false;
  if (is_under_way()) enter(Stage::none);
  return true;
}

std::optional<Legacy> Departure::take_legacy() {
  if (stage_ != Stage::over) return std::nullopt;
  *legacy_.header.mutable_cap() = supervisor_.admission().bequeath();
  return std::move(legacy_);
}

void Departure::order(Order::Step step) {
  Order order;
  order.set_step(step);
  order.set_attempt(++attempt_);
  ipc::ShardPool& shards = supervisor_.shards();
  shards.broadcast(ipc::Subject::handover, order.SerializeAsString());
  for (size_t index = 0; index < shards.size(); ++index) {
    if (shards.pid(index) > 0) awaited_.insert(index);
  }
}

void Departure::enter(Stage stage) {
  using Stance = Supervisor::Stance;
  stage_ = stage;
  entered_ = Clock::now();
  supervisor_.set_stance(stage == Stage::none       ? Stance::open
                         : stage == Stage::thinning ? Stance::leaving
                                                    : Stance::shut);
  if (stage == Stage::holding) {
    legacy_.header.mutable_lacked()->Assign(supervisor_.lacks().begin(), supervisor_.lacks().end());
    order(Order::HOLD);
  }
  if (stage == Stage::none || stage == Stage::thinning) order(Order::RELEASE);
  if (stage == Stage::parking) order(Order::PARK);
  if (stage == Stage::telling) {
    spdlog::info("handing over {} connections; {} others will be reset", legacy_.connections.size(),
                 dropped_);
    legacy_.header.set_run(node_.mesh().run().value);
    legacy_.header.set_flows(tunnels_.bequeath());
    supervisor_.ledger().resign();
  }
  if (stage == Stage::over) node_.stop();
}

void Departure::receive(size_t shard, ipc::Message& message) {
  auto reply = mesh::decode<handover::Reply>(as_bytes(message.bytes)).value_or(handover::Reply());
  if (stage_ == Stage::holding && reply.settled() == attempt_) awaited_.erase(shard);
  if (stage_ != Stage::parking) return;
  if (reply.has_parked()) {
    message.descriptors.resize(1);
    reply.mutable_parked()->clear_application_socket();
    legacy_.connections.push_back({std::move(*reply.mutable_parked()), std::move(message.descriptors[0])});
  } else if (reply.has_dropped()) {
    dropped_ += reply.dropped();
    awaited_.erase(shard);
  }
}

bool Departure::sites_have_heard() const {
  const mesh::Mesh& mesh = node_.mesh();
  return std::ranges::none_of(mesh.peers(config::Role::site), [&](const mesh::Peer& site) {
    return site.reachable && mesh.backlog_bytes(site.id, mesh::Topic::directory) > 0;
  });
}

void Departure::tick(Instant now) {
  const Duration taken = now - entered_;
  switch (stage_) {
    case Stage::none:
    case Stage::over:
      return;
    case Stage::shutting:
      if (taken >= Drain::kStragglers) enter(Stage::holding);
      break;
    case Stage::holding:
      if (awaited_.empty() || taken >= kLongestHold) {
        const bool goes_on = awaited_.empty() || now - began_ >= Drain::kLongestForTransfers;
        enter(goes_on ? Stage::parking : Stage::thinning);
      }
      break;
    case Stage::thinning:
      // As in a drain, it serves on for as long as a slow transfer lasts.
      if (taken >= kThinning &&
          (supervisor_.levels().transferring == 0 || now - began_ >= Drain::kLongestForTransfers))
        enter(Stage::shutting);
      break;
    case Stage::parking:
      if (awaited_.empty()) enter(Stage::telling);
      break;
    case Stage::telling:
      if (taken >= (sites_have_heard() ? kLeastTelling : kLongestTelling)) enter(Stage::over);
  }
  timer_.set(now + kTickPeriod);
}

}  // namespace seawall::gateway

#include "gateway/handover/departure.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "gateway/handover/socket_store.hpp"
#include "proxy/descriptor_budget.hpp"

namespace seawall::gateway {

using handover::Order;

constexpr Duration kTickPeriod = 10ms;
/// New requests wait this long for one in flight that may not be cut.
constexpr Duration kLongestHold = 8s;
/// And this long for other transfers. With the exec, it leaves time for an answer or a refusal within 2 s.
constexpr Duration kFirstHoldForTransfers = 800ms;
/// After this, their clients are moved to other gateways. Failing that, they are cut.
constexpr Duration kLastHoldForTransfers = 4s;
/// A last hold goes on for up to this long while a connection's queued requests keep getting their turns.
constexpr Duration kLongestHoldWithProgress = 16s;
constexpr Duration kLongestGapInProgress = 1500ms;
/// One for the responses that have begun, and one for those that ask their clients to move.
constexpr int kWaitsForMoves = 2;
/// For a site that is reachable, and loses most packets.
constexpr Duration kLongestTelling = 2s;
/// For the voter's resignation and the access log's last lines.
constexpr Duration kLeastTelling = 100ms;
/// Clients wait for about four writes.
constexpr Duration kLongestWrite = 1s;
constexpr int kMostSetbacks = 4;
/// A leader is asked ten times a second.
constexpr Duration kLongestSilence = 2s;

Departure::Departure(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
                     const rollout::GatewayEnd& rules, std::function<void(std::string)> on_failure)
    : node_(node),
      supervisor_(supervisor),
      tunnels_(tunnels),
      rules_(rules),
      on_failure_(std::move(on_failure)),
      disk_(node, kLongestWrite),
      timer_(node.loop(), std::bind_front(&Departure::tick, this)) {
  supervisor.shards().on_receive(ipc::Subject::handover, std::bind_front(&Departure::receive, this));
  // Its replacement has no connections yet, and gets the next order.
  supervisor.shards().on_exit([this](ipc::ShardId shard) { by_shard_.erase(shard.index); });
}

void Departure::begin() {
  began_ = Clock::now();
  is_last_pass_ = has_slow_requests_ = false;
  waits_for_moves_ = 0;
  lost_to_disk_ = {};
  lost_to_leaders_ = {};
  enter(Stage::waiting);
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
  supervisor_.ticket_keys().bequeath(legacy_.header);
  return std::move(legacy_);
}

void Departure::order(Order::Step step) {
  Order order;
  order.set_step(step);
  order.set_attempt(++attempt_);
  ipc::ShardPool& shards = supervisor_.shards();
  shards.broadcast(ipc::Subject::handover, order.SerializeAsString());
  for (size_t index = 0; index < shards.size(); ++index) {
    if (shards.pid(index) > 0) by_shard_[index].set_request(fmt::format("the work of shard {}", index));
  }
}

void Departure::enter(Stage stage) {
  stage_ = stage;
  entered_ = Clock::now();
  supervisor_.set_shut(stage >= Stage::shutting);
  supervisor_.set_leaving(stage != Stage::none && waits_for_moves_ > 0);
  if (stage == Stage::none) order(Order::RELEASE);
  if (stage == Stage::waiting) order(Order::NOTE);
  if (stage == Stage::shutting) spdlog::info("taking no new connections");
  if (stage == Stage::holding) {
    last_turn_after_ = {};
    legacy_.header.mutable_lacked()->Assign(supervisor_.lacks().begin(), supervisor_.lacks().end());
    order(Order::HOLD);
  }
  if (stage == Stage::refusing) {
    spdlog::warn("refusing requests until those in flight have ended, such as {}", unfinished().request());
    order(Order::REFUSE);
  }
  if (stage == Stage::sealing) order(Order::SEAL);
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
  if (reply.unfinished().attempt() == attempt_) by_shard_[shard] = reply.unfinished();
  if (stage_ != Stage::parking) return;
  if (reply.has_parked()) {
    message.descriptors.resize(1);
    reply.mutable_parked()->clear_application_socket();
    if (message.descriptors[0]) held_sockets_.push_back(message.descriptors[0].get());
    legacy_.connections.push_back({std::move(*reply.mutable_parked()), std::move(message.descriptors[0])});
    static const size_t most = proxy::DescriptorBudget::of_this_process().applications;
    if (held_sockets_.size() >= most) store_sockets();
  } else if (reply.has_dropped()) {
    dropped_ += reply.dropped();
    by_shard_.erase(shard);
  }
}

void Departure::store_sockets() {
  try {
    legacy_.stores.push_back(start_socket_store(std::exchange(held_sockets_, {})));
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
    dropped_ +=
        std::erase_if(legacy_.connections, [](const auto& one) { return one.application.get() >= 0; });
  }
  for (auto& [state, application] : legacy_.connections) {
    if (!application) continue;
    state.mutable_stored_socket()->set_store(legacy_.stores.size() - 1);
    state.mutable_stored_socket()->set_number(application.get());
    application.reset();
  }
}

bool Departure::sites_have_heard() const {
  const mesh::Mesh& mesh = node_.mesh();
  return std::ranges::none_of(mesh.peers(config::Role::site), [&](const mesh::Peer& site) {
    return site.reachable && mesh.backlog_bytes(site.id, mesh::Topic::directory) > 0;
  });
}

handover::Unfinished Departure::unfinished() const {
  handover::Unfinished all;
  for (const auto& [shard, own] : by_shard_) all.MergeFrom(own);
  return all;
}

void Departure::fail(std::string why) {
  enter(Stage::none);
  on_failure_(std::move(why));
}

bool Departure::has_quick_disk(Instant now) {
  if (disk_.passes(now)) return true;
  lost_to_disk_ += stage_ == Stage::waiting ? kTickPeriod : node::DiskTrial::kPatience / kMostSetbacks;
  if (lost_to_disk_ >= node::DiskTrial::kPatience) {
    fail(node::DiskTrial::kComplaint);
  } else if (stage_ != Stage::waiting) {
    enter(Stage::waiting);
  }
  return false;
}

bool Departure::has_leader() {
  if (!rules_.is_irreplaceable(kLongestSilence)) return true;
  lost_to_leaders_ += stage_ == Stage::waiting ? kTickPeriod : kLongestElection / kMostSetbacks;
  if (lost_to_leaders_ >= kLongestElection) {
    fail(kNoLeader);
  } else if (stage_ != Stage::waiting) {
    enter(Stage::waiting);
  }
  return false;
}

void Departure::follow_wait(const handover::Unfinished& left, Instant now) {
  const bool has_request = !left.request().empty();
  has_slow_requests_ |= has_request && now - entered_ >= kLongestHold;
  if (has_request || left.has_transfers()) {
    if (now - began_ < Drain::kLongestForTransfers) return;
    if (has_request) return fail(left.request() + " has not ended");
    is_last_pass_ = true;
  }
  if (has_quick_disk(now) && has_leader()) enter(Stage::shutting);
}

bool Departure::has_moving_queue(Duration taken) {
  if (const std::uint64_t turns = supervisor_.later_requests(); std::exchange(turns_, turns) != turns)
    last_turn_after_ = taken;
  return taken < std::min(last_turn_after_ + kLongestGapInProgress, kLongestHoldWithProgress);
}

// Something long may have begun since the wait. That gets one more wait, during which the gateway serves.
void Departure::follow_hold(const handover::Unfinished& left, Duration taken) {
  if (stage_ == Stage::holding && is_last_pass_ && has_moving_queue(taken) &&
      (left.has_transfers() || !left.request().empty()))
    return;
  if (!left.request().empty()) {
    if (taken < kLongestHold) return;
    if (is_last_pass_ || has_slow_requests_) return enter(Stage::refusing);
  } else if (left.has_unstored_outcomes()) {
    if (taken >= kLongestHold) fail("the ledger has yet to store some of its responses");
    return;
  } else if (stage_ == Stage::sealing) {
    if (has_leader()) enter(Stage::parking);
    return;
  } else if (!left.has_transfers()) {
    return enter(Stage::sealing);
  } else if (is_last_pass_ && taken >= kLastHoldForTransfers) {
    if (waits_for_moves_ == kWaitsForMoves || entered_ - began_ >= Drain::kLongestForTransfers ||
        !supervisor_.can_move_clients())
      return enter(Stage::sealing);
    ++waits_for_moves_;
  } else if (is_last_pass_ || taken < kFirstHoldForTransfers) {
    return;
  }
  is_last_pass_ = true;
  enter(Stage::waiting);
}

void Departure::tick(Instant now) {
  if (stage_ > Stage::waiting && stage_ < Stage::parking && !has_quick_disk(now))
    return timer_.set(now + kTickPeriod);
  const handover::Unfinished left = unfinished();
  const Duration taken = now - entered_;
  switch (stage_) {
    case Stage::none:
    case Stage::over:
      return;
    case Stage::waiting:
      follow_wait(left, now);
      break;
    case Stage::shutting:
      if (taken >= Drain::kStragglers) enter(Stage::holding);
      break;
    case Stage::holding:
    case Stage::sealing:
      follow_hold(left, taken);
      break;
    case Stage::refusing:
      if (left.request().empty()) {
        enter(Stage::sealing);
      } else if (taken >= from_seconds(node_.config().gateway.application_timeout_s)) {
        fail(left.request() + " has not ended");
      }
      break;
    case Stage::parking:
      if (by_shard_.empty()) enter(Stage::telling);
      break;
    case Stage::telling:
      if (taken >= (sites_have_heard() ? kLeastTelling : kLongestTelling)) enter(Stage::over);
  }
  timer_.set(now + kTickPeriod);
}

}  // namespace seawall::gateway

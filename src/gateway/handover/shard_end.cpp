#include "gateway/handover/shard_end.hpp"

#include <sys/prctl.h>

#include <boost/asio/io_context.hpp>
#include <thread>

#include "gateway/shard/client_transport.hpp"
#include "proxy/descriptor_budget.hpp"

namespace seawall::gateway::handover {

constexpr Duration kTickPeriod = 20ms;
/// For what has stirred since the shard said that it was settled.
constexpr Duration kLongestBeforeParking = 1s;

ShardEnd::ShardEnd(node::ShardNode& node, Shard& shard, flows::ShardEnd& tunnel)
    : node_(node),
      shard_(shard),
      tunnel_(tunnel),
      timer_(node.loop(), std::bind_front(&ShardEnd::tick, this)) {
  while (true) {
    ipc::Message message = node.channel().await(ipc::Subject::handover);
    const auto order = mesh::decode<Order>(as_bytes(message.bytes)).value();
    if (!order.has_resume()) break;
    message.descriptors.resize(1);
    resume(order.resume(), std::move(message.descriptors[0]));
  }
  node.channel().on_receive(ipc::Subject::handover, std::bind_front(&ShardEnd::obey, this));
  node.channel().on_close([this] { settle_and(Aim::exit); });
}

// One whose service has changed meanwhile is left to be reset, as those of a dead shard are.
void ShardEnd::resume(const Connection& state, UniqueFd application) {
  const auto& services = node_.config().services;
  const auto service = std::ranges::find(services, state.proxy().service(), &config::Service::name);
  if (service == services.end() ||
      (service->protocol == config::Protocol::tcp) != state.proxy().has_passthrough())
    return;
  auto connection = tunnel_.resume(state.tcp(), service - services.begin());
  if (!connection) return;
  shard_.resume(
      connection->id.value, connection->caller.client,
      std::make_unique<ClientTransport>(shard_.poller(), std::move(connection->tcp), connection->caller.site),
      state.proxy(), std::move(application));
}

void ShardEnd::obey(const ipc::Message& message) {
  const auto order = mesh::decode<Order>(as_bytes(message.bytes)).value();
  attempt_ = order.attempt();
  if (order.step() != Order::RELEASE)
    return settle_and(order.step() == Order::PARK ? Aim::park : Aim::report);
  aim_ = Aim::serve;
  shard_.server().set_holding(false);
}

void ShardEnd::settle_and(Aim aim) {
  aim_ = aim;
  ordered_ = Clock::now();
  shard_.server().set_holding(true);
  timer_.set(ordered_);
}

bool ShardEnd::is_settled() {
  return !shard_.has_unstored_outcomes() &&
         shard_.server().is_settled([this](std::uint64_t flow) { return tunnel_.can_park({flow}); });
}

void ShardEnd::tick(Instant now) {
  if (aim_ == Aim::serve) return;
  if (aim_ == Aim::park && (now - ordered_ >= kLongestBeforeParking || is_settled())) park();
  if (aim_ == Aim::park || !is_settled()) return timer_.set(now + kTickPeriod);
  if (aim_ == Aim::exit) return node_.loop().stop();
  Reply settled;
  settled.set_settled(attempt_);
  reply(settled);
}

void ShardEnd::reply(const Reply& reply, const std::vector<int>& descriptors) {
  node_.channel().send(ipc::Subject::handover, reply.SerializeAsString(), descriptors);
}

// The loop never runs again, so nothing is read, sent or sealed behind the successor's back.
void ShardEnd::park() {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ipc::Channel& channel = node_.channel();
  const auto flush = [&] {
    for (channel.flush(); channel.backlog_bytes() > 0; channel.flush()) std::this_thread::sleep_for(200us);
  };
  // Those of all shards pass through one process.
  size_t sockets_left = proxy::DescriptorBudget::of_this_process().applications * 3 / 2 / node_.shard_count();
  Reply last;
  last.set_dropped(shard_.server().connections());
  shard_.server().park([&](std::uint64_t flow, proxy::parked::Connection& state, int application) {
    Reply one;
    Connection& parked = *one.mutable_parked();
    if (!tunnel_.park({flow}, *parked.mutable_tcp()) || (application >= 0 && sockets_left == 0)) return;
    if (state.has_http() && !state.http().is_established() && parked.tcp().client_has_sent()) return;
    *parked.mutable_proxy() = std::move(state);
    last.set_dropped(last.dropped() - 1);
    if (application < 0) return reply(one);
    --sockets_left;
    reply(one, {application});
    flush();
  });
  reply(last);
  flush();
  while (true) ::pause();
}

}  // namespace seawall::gateway::handover

#include "gateway/handover/shard_end.hpp"

#include <absl/strings/escaping.h>
#include <sys/prctl.h>

#include <boost/asio/io_context.hpp>

#include "gateway/handover/socket_store.hpp"
#include "gateway/shard/client_transport.hpp"

namespace seawall::gateway::handover {

constexpr Duration kTickPeriod = 20ms;
/// For what has stirred since the shard said that it was settled.
constexpr Duration kLongestBeforeParking = 1s;
/// For three retransmissions of the last responses. The next supervisor waits meanwhile.
constexpr Duration kLongestForAcknowledgements = 1500ms;

ShardEnd::ShardEnd(node::ShardNode& node, Shard& shard, flows::ShardEnd& tunnel)
    : node_(node),
      shard_(shard),
      tunnel_(tunnel),
      timer_(node.loop(), std::bind_front(&ShardEnd::tick, this)) {
  SocketStores stores;
  while (true) {
    ipc::Message message = node.channel().await(ipc::Subject::handover);
    const auto order = mesh::decode<Order>(as_bytes(message.bytes)).value();
    if (!order.has_resume() && !order.brings_store()) break;
    message.descriptors.resize(1);
    const Connection::Stored& stored = order.resume().stored_socket();
    if (order.brings_store()) {
      stores.add(std::move(message.descriptors[0]));
    } else if (!order.resume().has_stored_socket()) {
      resume(order.resume(), std::move(message.descriptors[0]));
    } else if (UniqueFd socket = stores.fetch(stored.store(), stored.number())) {
      resume(order.resume(), std::move(socket));
    }
  }
  node.channel().on_receive(ipc::Subject::handover, std::bind_front(&ShardEnd::obey, this));
  node.channel().on_close([this] {
    shard_.leave_outcomes();
    settle_and(Aim::exit);
  });
}

// One whose service has changed meanwhile is left to be reset, as those of a dead shard are.
void ShardEnd::resume(Connection state, UniqueFd application) {
  if (state.has_lingers_until_ns())
    return shard_.server().keep_open(std::move(application), Instant(state.lingers_until_ns() * 1ns));
  const auto& services = node_.config().services;
  std::optional<flows::Connection> connection;
  for (const bool is_renamed : {false, true}) {
    for (size_t index = 0; index < services.size() && !connection; ++index) {
      const std::string& name = services[index].name;
      if ((is_renamed ? shard_.server().was_named(name, state.proxy().service())
                      : name == state.proxy().service()) &&
          (services[index].protocol == config::Protocol::tcp) == state.proxy().has_passthrough())
        connection = tunnel_.resume(state.tcp(), index);
    }
  }
  if (!connection) return;
  state.mutable_proxy()->set_service(services[connection->caller.service].name);
  shard_.resume(
      connection->id.value, connection->caller.client,
      std::make_unique<ClientTransport>(shard_.intake(), std::move(connection->tcp), connection->caller.site),
      state.proxy(), std::move(application));
}

void ShardEnd::obey(const ipc::Message& message) {
  const auto order = mesh::decode<Order>(as_bytes(message.bytes)).value();
  attempt_ = order.attempt();
  const Order::Step step = order.step();
  proxy::Server& server = shard_.server();
  server.set_refusing(step == Order::REFUSE || step == Order::SEAL || step == Order::PARK);
  if (step == Order::HOLD || step == Order::SEAL) return settle_and(Aim::report);
  if (step == Order::PARK) return settle_and(Aim::park);
  server.set_holding(false);
  if (step == Order::NOTE) server.note_present_work();
  aim_ = step == Order::NOTE ? Aim::report_noted : step == Order::REFUSE ? Aim::report : Aim::serve;
  timer_.set(Clock::now());
}

void ShardEnd::settle_and(Aim aim) {
  aim_ = aim;
  ordered_ = Clock::now();
  shard_.server().set_holding(true);
  timer_.set(ordered_);
}

bool ShardEnd::is_settled() {
  return !shard_.has_unstored_outcomes() && !shard_.has_unsent_parcels() &&
         shard_.server().is_settled(can_park_);
}

void ShardEnd::tick(Instant now) {
  if (aim_ == Aim::serve) return;
  if (aim_ == Aim::park && (now - ordered_ >= kLongestBeforeParking || is_settled())) park();
  if (aim_ == Aim::exit && is_settled()) {
    settled_ = std::min(settled_, now);
    if (!tunnel_.awaits_acknowledgement() || now - settled_ >= kLongestForAcknowledgements)
      return node_.loop().stop();
  }
  if (aim_ == Aim::report || aim_ == Aim::report_noted) report();
  timer_.set(Clock::now() + kTickPeriod);
}

void ShardEnd::report() {
  proxy::Server& server = shard_.server();
  const bool is_of_all = aim_ == Aim::report;
  const proxy::Work work = is_of_all ? server.unsettled_work(can_park_) : server.noted_work(can_park_);
  Reply news;
  Unfinished& unfinished = *news.mutable_unfinished();
  unfinished.set_attempt(attempt_);
  if (!work.may_be_cut()) {
    const std::string key = absl::CHexEscape({work.key.data(), work.key.size()});
    unfinished.set_request(key.empty() ? "a request without a key"
                                       : "the request with the key \"" + key + '"');
  }
  unfinished.set_has_transfers(work || (is_of_all && shard_.has_unsent_parcels()));
  unfinished.set_has_unstored_outcomes(is_of_all && shard_.has_unstored_outcomes());
  if (std::exchange(reported_, news.SerializeAsString()) != reported_) reply(news);
}

void ShardEnd::reply(const Reply& reply, const std::vector<int>& descriptors) {
  node_.channel().send(ipc::Subject::handover, reply.SerializeAsString(), descriptors);
}

// The loop never runs again, so nothing is read, sent or sealed behind the successor's back.
void ShardEnd::park() {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ipc::Channel& channel = node_.channel();
  Reply last;
  last.set_dropped(shard_.server().connections());
  shard_.server().park([&](std::uint64_t flow, proxy::parked::Connection& state, int application) {
    Reply one;
    Connection& parked = *one.mutable_parked();
    if (!tunnel_.park({flow}, *parked.mutable_tcp())) return;
    if (state.has_http() && !state.http().is_established() && parked.tcp().client_has_sent()) return;
    *parked.mutable_proxy() = std::move(state);
    last.set_dropped(last.dropped() - 1);
    if (application < 0) return reply(one);
    reply(one, {application});
    channel.send_all();
  });
  for (const auto& [until, stream] : shard_.server().park_applications()) {
    Reply one;
    one.mutable_parked()->set_lingers_until_ns(until.time_since_epoch() / 1ns);
    reply(one, {stream->socket()});
    channel.send_all();
  }
  reply(last);
  channel.send_all();
  while (true) ::pause();
}

}  // namespace seawall::gateway::handover

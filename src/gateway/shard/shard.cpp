#include "gateway/shard/shard.hpp"

#include "gateway/orders.pb.h"
#include "gateway/partners.hpp"
#include "ledger/claim/owner.hpp"
#include "proxy/descriptor_budget.hpp"
#include "proxy/keys/stored_answer.hpp"
#include "proxy/parked.pb.h"

namespace seawall::gateway {

constexpr Duration kReportDelay = 50ms;

Shard::Shard(node::ShardNode& node, std::function<void(std::uint64_t flow)> on_closed)
    : node_(node),
      most_connections_(proxy::DescriptorBudget::of_this_process().max_connections()),
      admission_(
          node, [this](std::uint64_t connection, bool must_hurry) { server_.evict(connection, must_hurry); }),
      ledger_(node, proxy::stored_status, proxy::read_redirect),
      router_(node.mesh(), node.id().index, [this](const auto& parcel) { server_.receive(parcel); }),
      admitter_(node, admission_, ledger_, router_, std::bind_front(&Shard::is_protected, this), report_),
      server_(node.loop(), admitter_,
              {.on_closed =
                   [this, on_closed = std::move(on_closed)](std::uint64_t flow) {
                     admission_.on_closed(flow);
                     on_closed(flow);
                   },
               .on_parcel = [this](detour::wire::Parcel parcel) { router_.send(std::move(parcel)); },
               .on_sweep =
                   [this](Instant now) {
                     router_.tick(now);
                     report();
                   },
               .on_handshake_lag = [this](Duration lag) { admission_.note_handshake_lag(lag); },
               .on_trial_wanted =
                   [this](const proxy::wire::BodyTrial& wanted) {
                     node_.channel().send(ipc::Subject::body_trials, wanted.SerializeAsString());
                   }}),
      intake_(node.loop(), server_.poller(), std::bind_front(&Shard::intake_period, this),
              [this] { ledger_.flush(); }),
      reporter_(node.loop(), [this](Instant) { report(); }) {
  ipc::Message briefing = node.channel().await(ipc::Subject::proxy);
  server_.join(std::move(briefing.descriptors.at(0)), node.id().index, node.config().gateway.workers);
  obey(briefing);
  node.channel().on_receive(ipc::Subject::proxy, std::bind_front(&Shard::obey, this));
}

void Shard::obey(const ipc::Message& message) {
  const auto orders = mesh::decode<wire::Orders>(as_bytes(message.bytes)).value();
  if (orders.has_setup()) {
    server_.set_up(orders.setup());
    endpoints_.clear();
    for (const auto& service : orders.setup().services())
      endpoints_[service.name()] = proxy::endpoints_of(service);
  }
  if (orders.has_trait_key()) admitter_.set_trait_key(ipc::from_bytes<TraitKey>(orders.trait_key()));
  if (orders.has_request_rules()) admitter_.set_rules(orders.request_rules(), message.descriptors.at(0));
  if (orders.has_partners()) partners_ = rollout::Partners::from_message(as_bytes(orders.partners())).value();
  for (const std::string& source : orders.banned_prefixes()) server_.ban(Prefix::parse(source).value());
  if (orders.has_conditions()) server_.set_conditions(orders.conditions());
  for (const std::string& application : orders.backlogged_applications())
    server_.on_backlog(Endpoint::parse(application).value());
  for (const auto& trial : orders.body_trials()) server_.on_trial(trial);
}

IntakePeriod Shard::intake_period() const {
  const Duration wait = round_trip(node_.loop());
  const Duration flush = ledger::flush_period(node_.shard_count() * node_.config().gateways().size());
  return IntakePeriod::of(wait, stretched(flush, wait));
}

bool Shard::is_protected(const IpAddress& source) const {
  return is_partner(source, partners_, node_.config().gateway);
}

// The config can be ahead of the setup.
bool Shard::serves(size_t service) const {
  const auto& services = node_.config().services;
  if (service >= services.size()) return false;
  const auto known = endpoints_.find(services[service].name);
  return known != endpoints_.end() && known->second == services[service].endpoints();
}

bool Shard::admit(const IpAddress& client, size_t service) {
  admission_.note_handshake_lag(poller().handshake_lag());
  const bool has_room = server_.connections() < most_connections_ && admission_.has_room();
  const bool admitted =
      serves(service) && has_room && !server_.is_closing() &&
      admission_.admit_connection(client, node_.config().filter.count_only || is_protected(client));
  if (!admitted) count_refusal(client, has_room);
  return admitted;
}

void Shard::count_refusal(const IpAddress& client, bool has_room) {
  ++report_.counts.refused_connections;
  report_soon();
  if (!has_room) {
    ++report_.counts.refused_for_room;
  } else if (admission_.must_leave_room(client)) {
    const std::uint64_t source = admission_.source_for(client, Clock::now()).value;
    crowding_.follows_another(source, Clock::now()) ? ++report_.counts.refused_for_room
                                                    : report_.crowded_out = source;
  }
}

void Shard::accept(std::uint64_t flow, const Endpoint& client, size_t service,
                   std::unique_ptr<proxy::Transport> transport) {
  const std::string& name = node_.config().services[service].name;
  admission_.on_opened(flow, client.address, server_.can_evict(name));
  server_.adopt(flow, name, client, std::move(transport), is_protected(client.address));
}

void Shard::spare(const std::vector<std::uint64_t>& flows, Instant until) {
  admission_.spare(flows, until);
  server_.spare(flows, until);
}

void Shard::resume(std::uint64_t flow, const Endpoint& client, std::unique_ptr<proxy::Transport> transport,
                   const proxy::parked::Connection& state, UniqueFd application) {
  admission_.on_opened(flow, client.address, server_.can_evict(state.service()));
  server_.adopt(flow, state.service(), client, std::move(transport), is_protected(client.address), &state,
                std::move(application));
}

void Shard::report_soon() {
  reporter_.set_no_later_than(Clock::now() + kReportDelay);
}

void Shard::report() {
  const detour::Router::Counters bytes = router_.take_counters();
  report_.counts.detour_bytes_out = bytes.sent_bytes;
  report_.counts.detour_bytes_in = bytes.received_bytes;
  report_.counts.proxy = server_.take_counters();
  report_.levels.unanswered = admitter_.count_unanswered(Clock::now());
  report_.levels.congested = router_.is_congested() ? 1 : 0;
  report_.levels.transferring = server_.is_transferring() ? 1 : 0;
  report_.levels.awaiting_outcome = server_.awaits_outcome() ? 1 : 0;
  report_.levels.lingering = server_.lingers_in_drain() ? 1 : 0;
  if (ipc::bytes_of(report_) != ipc::bytes_of(reported_))
    node_.channel().send(ipc::Subject::proxy, ipc::bytes_of(report_));
  report_.counts = {};
  report_.crowded_out = 0;
  reported_ = report_;
}

}  // namespace seawall::gateway

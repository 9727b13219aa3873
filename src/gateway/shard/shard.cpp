#include "gateway/shard/shard.hpp"

#include "gateway/orders.pb.h"
#include "proxy/descriptor_budget.hpp"

namespace seawall::gateway {

constexpr Duration kReportDelay = 50ms;

Shard::Shard(node::ShardNode& node, std::function<void(std::uint64_t flow)> on_closed)
    : node_(node),
      most_connections_(proxy::DescriptorBudget::of_this_process().connections),
      admission_(node, [this](std::uint64_t connection) { server_.evict(connection); }),
      ledger_(node),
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
                   }}),
      reporter_(node.loop(), [this](Instant) { report(); }) {
  obey(node.channel().await(ipc::Subject::proxy));
  node.channel().on_receive(ipc::Subject::proxy, std::bind_front(&Shard::obey, this));
}

void Shard::obey(const ipc::Message& message) {
  const auto orders = mesh::decode<wire::Orders>(as_bytes(message.bytes)).value();
  if (orders.has_setup()) server_.set_up(orders.setup());
  if (orders.has_partners()) partners_ = rollout::Partners::from_message(as_bytes(orders.partners())).value();
  for (const std::string& address : orders.banned_addresses())
    server_.ban(IpAddress::from_bytes(as_bytes(address)));
  if (orders.has_conditions()) server_.set_conditions(orders.conditions());
}

bool Shard::is_protected(const IpAddress& source) const {
  return partners_.contains(source) ||
         std::ranges::any_of(node_.config().gateway.partners,
                             [&](const Prefix& prefix) { return prefix.contains(source); });
}

bool Shard::admit(const IpAddress& client, size_t service) {
  const config::MeshConfig& config = node_.config();
  const bool admitted = service < config.services.size() && server_.serves(config.services[service].name) &&
                        server_.connections() < most_connections_ && !server_.is_closing() &&
                        admission_.admit_connection(client, config.filter.count_only || is_protected(client));
  if (admitted) return true;
  ++report_.counts.refused_connections;
  report_soon();
  return false;
}

void Shard::accept(std::uint64_t flow, const Endpoint& client, size_t service,
                   std::unique_ptr<proxy::Transport> transport) {
  admission_.on_opened(flow, client.address);
  server_.adopt(flow, node_.config().services[service].name, client, std::move(transport));
}

void Shard::report_soon() {
  reporter_.set_no_later_than(Clock::now() + kReportDelay);
}

void Shard::report() {
  const detour::Router::Counters bytes = router_.take_counters();
  report_.counts.detour_bytes_out = bytes.sent_bytes;
  report_.counts.detour_bytes_in = bytes.received_bytes;
  report_.counts.proxy = server_.take_counters();
  report_.levels.congested = router_.is_congested() ? 1 : 0;
  if (ipc::bytes_of(report_) != ipc::bytes_of(reported_))
    node_.channel().send(ipc::Subject::proxy, ipc::bytes_of(report_));
  report_.counts = {};
  reported_ = report_;
}

}  // namespace seawall::gateway

#include "flows/site_end.hpp"

namespace seawall::flows {

SiteEnd::SiteEnd(Loop& loop, mesh::Mesh& mesh, const config::MeshConfig& config, Edge& edge,
                 ArrivalHandler on_arrival)
    : config_(config),
      logic_(mesh, config, edge, std::move(on_arrival), Clock::now()),
      ticker_(loop, SiteLogic::kTickPeriod, [this](Instant now) { logic_.tick(now); }) {
  mesh.on_session([this](const mesh::Peer& peer) { logic_.handle_session(peer, Clock::now()); });
  for (const auto topic : {mesh::Topic::directory, mesh::Topic::gateways}) {
    mesh.on_receive(topic, [this, topic](const mesh::Peer& from, ByteView payload) {
      logic_.handle(topic, from, payload, Clock::now());
    });
  }
}

http::Json SiteEnd::status() const {
  http::Json gateways = http::Json::object();
  for (const config::Gateway* gateway : config_.gateways()) {
    gateways[gateway->name] = name_of(logic_.roster().fate_of_gateway(gateway->id));
  }
  return {{"caught_up", caught_up()}, {"known", logic_.directory().size()}, {"gateways", gateways}};
}

void SiteEnd::collect(node::Metrics& metrics) const {
  const Forwarder::Counts counts = logic_.counts();
  const auto lock = logic_.flows().lock();
  for (const auto& [state, count] : {std::pair{"published", logic_.directory().size()},
                                     {"provisional", logic_.flows().provisional_count()}}) {
    metrics.gauge("site_flows", "Connections that the site can recognise.", count, {{"state", state}});
  }
  for (const auto& [outcome, count] : {std::pair{"forwarded", counts.forwarded},
                                       {"reset", counts.reset},
                                       {"unowned", counts.unowned},
                                       {"throttled", counts.throttled}}) {
    metrics.counter("site_client_packets_total", "Packets that passed the filter.", count,
                    {{"outcome", outcome}});
  }
  for (const auto& [outcome, count] :
       {std::pair{"sent", counts.replies}, {"withheld", counts.replies_withheld}}) {
    metrics.counter("site_reply_packets_total", "Packets from gateways for clients.", count,
                    {{"outcome", outcome}});
  }
  metrics.counter("site_flow_table_full_total", "Connections that the filter had no room for.",
                  logic_.flows().table_full_count());
  for (const config::Gateway* gateway : config_.gateways()) {
    metrics.gauge("site_gateway_usable", "Whether the site can send this gateway new connections.",
                  logic_.roster().is_usable(gateway->id) ? 1 : 0, {{"gateway", gateway->name}});
  }
}

}  // namespace seawall::flows

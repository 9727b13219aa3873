#include "flows/witness.hpp"

#include "flows/flows.pb.h"
#include "flows/tunnel.hpp"

namespace seawall::flows {

void Witness::tick() {
  v1::GatewayMessage message;
  for (const config::Gateway* gateway : config_.gateways()) {
    Duration& missed = missed_[gateway->id];
    missed = gateway->id == mesh_.self() || is_reachable(mesh_, gateway->id) ? 0s : missed + kPeriod;
    if (missed >= kPatience) message.mutable_testimony()->add_silent_gateways(gateway->id.value);
  }
  if (!message.has_testimony()) return;
  const std::string payload = message.SerializeAsString();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    mesh_.send_datagram(site.id, mesh::Topic::gateways, as_bytes(payload));
  }
}

}  // namespace seawall::flows

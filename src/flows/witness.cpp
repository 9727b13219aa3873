#include "flows/witness.hpp"

#include "flows/flows.pb.h"
#include "flows/tunnel.hpp"

namespace seawall::flows {

bool Witness::is_cut_off() const {
  const auto reaches = [this](const auto& node) { return is_reachable(mesh_, node.id); };
  const auto reaches_site = [&](const config::Site& site) {
    return std::ranges::any_of(site.machines, reaches);
  };
  return std::ranges::none_of(config_.gateways(),
                              [&](const auto* one) { return one->id == mesh_.self() || reaches(*one); }) &&
         2 * std::ranges::count_if(config_.sites, reaches_site) <= std::ssize(config_.sites);
}

void Witness::tick() {
  const bool cut_off = is_cut_off();
  v1::GatewayMessage message;
  for (const config::Gateway* gateway : config_.gateways()) {
    Duration& missed = missed_[gateway->id];
    missed = gateway->id == mesh_.self() || is_reachable(mesh_, gateway->id) ? 0s : missed + kPeriod;
    if (cut_off) missed = std::min(missed, kPatience / 2);  // and gateways get time to be heard again
    if (missed >= kPatience) message.mutable_testimony()->add_silent_gateways(gateway->id.value);
  }
  if (!message.has_testimony()) return;
  const std::string payload = message.SerializeAsString();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    mesh_.send_datagram(site.id, mesh::Topic::gateways, as_bytes(payload));
  }
}

}  // namespace seawall::flows

#include "flows/witness.hpp"

#include "flows/flows.pb.h"
#include "flows/tunnel.hpp"

namespace seawall::flows {
namespace {

/// Nodes that one cut hides are all missed within this.
constexpr Duration kOneStroke = 1s;

}  // namespace

size_t Witness::gateways_reached() const {
  return std::ranges::count_if(config_.gateways(), [this](const config::Gateway* gateway) {
    return gateway->id == mesh_.self() || is_reachable(mesh_, gateway->id);
  });
}

size_t Witness::sites_reached() const {
  return std::ranges::count_if(config_.sites, [this](const config::Site& site) {
    return std::ranges::any_of(site.machines,
                               [this](const auto& one) { return is_reachable(mesh_, one.id); });
  });
}

bool Witness::is_cut_off() const {
  return gateways_reached() == 0 && 2 * sites_reached() <= config_.sites.size();
}

bool Witness::could_serve(const std::function<bool(mesh::NodeId)>& includes) const {
  const auto is_in = [&](const config::Member* member) { return includes(member->id); };
  const auto is_origin_in = [&](const config::Origin& origin) {
    return std::ranges::any_of(origin.gateways, includes, &config::Gateway::id);
  };
  const auto gateways = config_.gateways();
  return 2 * std::ranges::count_if(gateways, is_in) > std::ssize(gateways) &&
         2 * std::ranges::count_if(config_.origins, is_origin_in) > std::ssize(config_.origins) &&
         std::ranges::any_of(config_.machines(), is_in);
}

void Witness::review_doubt() {
  for (const config::Member* member : config_.members()) {
    if (is_reachable(mesh_, member->id)) {
      lost_for_[member->id] = 0s;
    } else if (const auto lost = lost_for_.find(member->id); lost != lost_for_.end()) {
      lost->second += kPeriod;
    }
  }
  const auto was_lost_within = [this](Duration span) {
    return [this, span](mesh::NodeId id) {
      const auto lost = lost_for_.find(id);
      return lost != lost_for_.end() && lost->second > 0s && lost->second <= span;
    };
  };
  doubt_left_ = std::max<Duration>(doubt_left_ - kPeriod, 0s);
  alone_for_ = gateways_reached() == 0 ? alone_for_ + kPeriod : 0s;
  if (alone_for_ >= kPatience || 2 * sites_reached() > config_.sites.size() ||
      !could_serve(was_lost_within(Duration::max()))) {
    doubt_left_ = 0s;
  } else if (alone_for_ == 0s && could_serve(was_lost_within(kOneStroke))) {
    doubt_left_ = kLongestDoubt;
  }
}

void Witness::tick() {
  if (config_.find_gateway(mesh_.self()) == nullptr) review_doubt();
  const bool is_alone = is_cut_off();
  const bool cut_off = is_alone || doubt_left_ > 0s;
  v1::GatewayMessage message;
  if (doubt_left_ > 0s) message.mutable_testimony()->set_is_outnumbered(true);
  for (const config::Gateway* gateway : config_.gateways()) {
    Duration& missed = missed_[gateway->id];
    missed = gateway->id == mesh_.self() || is_reachable(mesh_, gateway->id) ? 0s : missed + kPeriod;
    if (cut_off) missed = std::min(missed, kPatience / 2);  // and gateways get time to be heard again
    const auto lost = lost_for_.find(gateway->id);
    // A site of 0.5.0 does not withdraw for a doubt, so its clients would hang without a reset.
    const bool is_named_for_old_sites =
        doubt_left_ > 0s && !is_alone && (lost == lost_for_.end() || lost->second >= kPatience);
    if (missed >= kPatience || is_named_for_old_sites)
      message.mutable_testimony()->add_silent_gateways(gateway->id.value);
  }
  if (!message.has_testimony()) return;
  const std::string payload = message.SerializeAsString();
  for (const mesh::Peer& site : mesh_.peers(config::Role::site)) {
    mesh_.send_datagram(site.id, mesh::Topic::gateways, as_bytes(payload));
  }
}

}  // namespace seawall::flows

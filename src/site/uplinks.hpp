// The side of a site that faces the internet: the filter's tables, and the way out for replies.
#pragma once

#include "announce/announcer.hpp"
#include "base/unique_fd.hpp"
#include "filter/dataplane.hpp"
#include "flows/site/edge.hpp"

namespace seawall::site {

class Uplinks : public flows::Edge {
 public:
  Uplinks(filter::Dataplane& dataplane, const config::Site& site);

  /// Call when the neighbours, or the state of their sessions, have changed.
  void update(const config::Site& site, const std::vector<announce::Session>& sessions);

  bool add_flow(const packet::Flow& flow) override { return dataplane_.add_flow(flow); }
  void remove_flow(const packet::Flow& flow) override { dataplane_.remove_flow(flow); }
  void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& keys,
                std::span<const filter::CookieKeys> former) override {
    dataplane_.set_former_keys(slot, former);
    dataplane_.set_keys(slot, keys);
  }
  void set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) override;
  /// To the link's neighbour, which has a route back to what it brought, so the site needs no routing table.
  /// If its session is down, or for kAnyLink, to a transit provider.
  void send(ByteView ip, flows::Link link) override;

 private:
  filter::Dataplane& dataplane_;
  UniqueFd socket_;
  std::vector<std::uint32_t> next_hops_;  // by link
  std::uint32_t default_hop_ = 0;
};

}  // namespace seawall::site

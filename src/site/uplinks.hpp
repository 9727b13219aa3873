// The side of a site that faces the internet: the filter's tables, and the way out for replies.
#pragma once

#include "announce/announcer.hpp"
#include "base/unique_fd.hpp"
#include "filter/dataplane.hpp"
#include "flows/site/edge.hpp"
#include "site/return_paths.hpp"

namespace seawall::site {

class Uplinks : public flows::Edge {
 public:
  Uplinks(filter::Dataplane& dataplane, const config::Site& site);

  /// Call when the neighbours, or the state of their sessions, have changed.
  void update(const config::Site& site, const std::vector<announce::Session>& sessions);
  /// Call for each clean packet.
  void note(const filter::CleanPacket& packet) { paths_.note(packet); }

  bool add_flow(const packet::Flow& flow) override { return dataplane_.add_flow(flow); }
  void remove_flow(const packet::Flow& flow) override { dataplane_.remove_flow(flow); }
  size_t set_gone_flows(size_t count) override { return dataplane_.set_gone_flows(count); }
  [[nodiscard]] double flow_fullness() const override { return dataplane_.flow_fullness(); }
  void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& keys,
                std::span<const filter::CookieKeys> former) override {
    dataplane_.set_former_keys(slot, former);
    dataplane_.set_keys(slot, keys);
  }
  void set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) override;
  /// To the router that brought the client's packets, which has a route back, so the site needs no routing
  /// table. If that is not known, or its session is down, to a transit provider.
  void send(ByteView ip, flows::Link link) override;
  [[nodiscard]] std::vector<flows::Link> dead_ends() const override;

 private:
  struct Neighbour {
    IpAddress address;
    bool is_transit = false;
    bool is_route_server = false;
    bool is_up = false;
  };

  [[nodiscard]] bool has_next_hop(flows::Link link) const;
  /// The link that is likeliest to reach any client.
  [[nodiscard]] flows::Link default_link() const;
  void send_to(const IpAddress& next_hop, ByteView ip) const;
  void send_by(const ReturnPaths::Path& path, ByteView ip) const;

  filter::Dataplane& dataplane_;
  UniqueFd ip_socket_;
  UniqueFd frame_socket_;
  std::vector<Neighbour> neighbours_;  // by link
  ReturnPaths paths_;
  bool knows_sessions_ = false;  // Not until the first update.
};

}  // namespace seawall::site

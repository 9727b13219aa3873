#pragma once

#include "flows/site/doors.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {

/// What a site's end of the tunnels needs from the side that faces the internet.
class Edge {
 public:
  virtual ~Edge() = default;

  /// False if the filter has no room.
  virtual bool add_flow(const packet::Flow& flow) = 0;
  virtual void remove_flow(const packet::Flow& flow) = 0;
  /// Says how many of the flows belong to gateways that are gone. Those have room of their own, and the
  /// result is how many of them exceed it.
  virtual size_t set_gone_flows(size_t count) = 0;
  /// The other flows as a share of those that the site means to hold. The filter has room for a few more.
  [[nodiscard]] virtual double flow_fullness() const = 0;
  /// `former` are those of the gateway's earlier runs, the latest first.
  virtual void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& keys,
                        std::span<const filter::CookieKeys> former) = 0;
  /// Without doors, SYNs get no answer at all.
  virtual void set_doors(const Endpoint& service, const std::optional<Doors>& doors) = 0;
  virtual void send(ByteView ip, Link link) = 0;
  /// The links, kAnyLink among them, for which send() knows of no router that reaches the client.
  [[nodiscard]] virtual std::vector<Link> dead_ends() const { return {}; }
};

}  // namespace seawall::flows

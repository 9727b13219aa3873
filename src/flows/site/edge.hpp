#pragma once

#include "flows/allowance.hpp"
#include "flows/site/doors.hpp"
#include "flows/tunnel.hpp"

namespace seawall::flows {

/// What a site's end of the tunnels needs from the side that faces the internet. Forwarding threads
/// call add_flow(), remove_flow(), flow_fullness() and set_doors() too, one at a time.
class Edge {
 public:
  virtual ~Edge() = default;

  /// False if the filter has no room.
  virtual bool add_flow(const packet::Flow& flow) = 0;
  virtual void remove_flow(const packet::Flow& flow) = 0;
  /// One of those two will soon be called for the flow.
  virtual void prefetch_flow(const packet::Flow& /*flow*/) const {}
  /// The filter should charge the flow only for segments near this position. Threads call it side by side.
  virtual void set_window(const packet::Flow& /*flow*/, Position /*position*/) {}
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
  /// Those for whom Doors::for_regulars are.
  virtual void set_regulars(std::span<const Prefix> /*regulars*/) {}
  /// Has the flow's thread send a packet to its client.
  virtual void send(const packet::Flow& flow, ByteView ip, Link link) = 0;
  /// Has each thread call Forwarder::reset_recent().
  virtual void reset_recent(mesh::RunId run) = 0;
  /// The links, kAnyLink among them, for which send() knows of no router that reaches the client.
  [[nodiscard]] virtual std::vector<Link> dead_ends() const { return {}; }
  /// Whether the way to that gateway does.
  [[nodiscard]] virtual bool loses_long_packets(NodeId /*gateway*/) const { return false; }
  /// None while they are not known.
  [[nodiscard]] virtual std::vector<Exit> exits() const { return {}; }
};

}  // namespace seawall::flows

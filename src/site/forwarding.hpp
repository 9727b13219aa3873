// Joins a site's filter to its tunnels, with a thread for each of the filter's queues.
#pragma once

#include "site/forwarding_thread.hpp"

namespace seawall::site {

class Forwarding final : flows::Edge {
 public:
  Forwarding(node::Node& node, filter::Dataplane& dataplane, flows::ArrivalHandler on_arrival);

  /// Call when the neighbours, or the state of their sessions, have changed.
  void update(const config::Machine& site, const std::vector<announce::Session>& sessions);
  flows::SiteEnd& tunnels() { return *tunnels_; }

 private:
  bool add_flow(const packet::Flow& flow) override { return dataplane_.add_flow(flow); }
  void remove_flow(const packet::Flow& flow) override { dataplane_.remove_flow(flow); }
  void prefetch_flow(const packet::Flow& flow) const override { dataplane_.prefetch_flow(flow); }
  void set_window(const packet::Flow& flow, flows::Position position) override {
    dataplane_.set_window(flow, position.received, position.sent);
  }
  size_t set_gone_flows(size_t count) override { return dataplane_.set_gone_flows(count); }
  [[nodiscard]] double flow_fullness() const override { return dataplane_.flow_fullness(); }
  void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& keys,
                std::span<const filter::CookieKeys> former) override;
  void set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) override;
  void set_regulars(std::span<const Prefix> regulars) override { dataplane_.set_regulars(regulars); }
  void send(const packet::Flow& flow, ByteView ip, flows::Link link) override;
  void reset_recent(mesh::RunId run) override;
  [[nodiscard]] std::vector<flows::Link> dead_ends() const override;
  [[nodiscard]] std::vector<flows::Exit> exits() const override;
  [[nodiscard]] bool loses_long_packets(flows::NodeId gateway) const override {
    return node_.loses_long_packets(gateway);
  }
  [[nodiscard]] bool has_next_hop(flows::Link link, announce::Families family) const;

  const node::Node& node_;
  const mesh::Mesh& mesh_;
  const config::MeshConfig& config_;
  filter::Dataplane& dataplane_;
  std::optional<std::vector<ReplySender::Neighbour>> neighbours_;  // from the first update on
  std::optional<flows::SiteEnd> tunnels_;
  SharedRouters routers_;
  std::vector<std::unique_ptr<ForwardingThread>> threads_;
};

}  // namespace seawall::site

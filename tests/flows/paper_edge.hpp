// The part of the filter that connections depend on, in plain C++: cookies, doors and the set of flows.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "flows/site/edge.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class PaperEdge : public Edge {
 public:
  /// Answers a SYN itself, and otherwise says whether the packet is clean.
  std::optional<filter::CleanPacket> filter(ByteView ip);

  bool add_flow(const packet::Flow& flow) override {
    if (flows.size() < capacity) flows.insert(flow);
    return flows.contains(flow);
  }
  void remove_flow(const packet::Flow& flow) override { flows.erase(flow); }
  void set_keys(filter::GatewaySlot slot, const filter::CookieKeys& fresh) override { keys[slot] = fresh; }
  void set_doors(const Endpoint&, const std::optional<Doors>& fresh) override { doors = fresh; }
  void send(ByteView ip, Link) override { sent.emplace_back(ip.begin(), ip.end()); }

  size_t capacity = SIZE_MAX;
  absl::flat_hash_set<packet::Flow> flows;
  std::array<filter::CookieKeys, filter::kGatewaySlots> keys;
  std::optional<Doors> doors;
  std::vector<Bytes> sent;

 private:
  void answer(const packet::TcpPacket& syn);
};

}  // namespace seawall::flows

#include "config/mesh_config.hpp"

#include <algorithm>

namespace seawall::config {
namespace {

template <class Node>
const Node* find_by_id(const std::vector<Node>& nodes, NodeId id) {
  const auto found = std::ranges::find(nodes, id, &Node::id);
  return found == nodes.end() ? nullptr : &*found;
}

}  // namespace

std::string_view to_string(Role role) {
  constexpr std::array kNames = {"site", "gateway", "controller", "reader", "writer"};
  return kNames.at(static_cast<size_t>(role));
}

const Member* MeshConfig::find_member(NodeId id) const {
  if (const Member* controller = find_by_id(controllers, id)) return controller;
  if (const Member* gateway = find_gateway(id)) return gateway;
  return find_site(id);
}

const Site* MeshConfig::find_site(NodeId id) const {
  return find_by_id(sites, id);
}

const Gateway* MeshConfig::find_gateway(NodeId id) const {
  for (const Origin& origin : origins) {
    if (const Gateway* gateway = find_by_id(origin.gateways, id)) return gateway;
  }
  return nullptr;
}

const Origin* MeshConfig::find_origin(std::string_view origin_name) const {
  const auto found = std::ranges::find(origins, origin_name, &Origin::name);
  return found == origins.end() ? nullptr : &*found;
}

std::vector<const Gateway*> MeshConfig::gateways() const {
  std::vector<const Gateway*> all;
  for (const Origin& origin : origins) {
    for (const Gateway& gateway : origin.gateways) all.push_back(&gateway);
  }
  return all;
}

std::vector<const Gateway*> MeshConfig::gateway_slots() const {
  std::vector<const Gateway*> slots;
  slots.reserve(recorded_slots.size());
  for (const std::string& gateway : recorded_slots) slots.push_back(find_gateway(node_id(gateway)));
  for (const Gateway* gateway : gateways()) {
    if (std::ranges::count(slots, gateway) > 0) continue;
    const auto free = std::ranges::find(slots, nullptr);
    (free == slots.end() ? slots.emplace_back() : *free) = gateway;
  }
  return slots;
}

std::vector<const Member*> MeshConfig::members() const {
  std::vector<const Member*> all;
  all.reserve(sites.size());
  for (const Site& site : sites) all.push_back(&site);
  for (const Gateway* gateway : gateways()) all.push_back(gateway);
  for (const Controller& controller : controllers) all.push_back(&controller);
  return all;
}

}  // namespace seawall::config

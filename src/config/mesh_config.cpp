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

std::vector<Neighbour> Neighbour::sessions() const {
  std::vector<Neighbour> all(second_address ? 2 : 1, *this);
  for (Neighbour& one : all) one.second_address = one.second_local_address = std::nullopt;
  all.back().address = second_address.value_or(address);
  all.back().local_address = second_local_address.value_or(local_address);
  return all;
}

std::vector<Endpoint> Service::endpoints() const {
  if (!second_address) return {endpoint};
  return {endpoint, {*second_address, endpoint.port}};
}

const Member* MeshConfig::find_member(NodeId id) const {
  if (const Member* controller = find_by_id(controllers, id)) return controller;
  if (const Member* gateway = find_gateway(id)) return gateway;
  return find_machine(id);
}

const Machine* MeshConfig::find_machine(NodeId id) const {
  for (const Site& site : sites) {
    if (const Machine* machine = find_by_id(site.machines, id)) return machine;
  }
  return nullptr;
}

const Site* MeshConfig::find_site(std::string_view site_name) const {
  const auto found = std::ranges::find(sites, site_name, &Site::name);
  return found == sites.end() ? nullptr : &*found;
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

const Service* MeshConfig::find_service(const Endpoint& endpoint) const {
  const auto found = std::ranges::find_if(services, [&](const Service& one) { return one.is_at(endpoint); });
  return found == services.end() ? nullptr : &*found;
}

std::vector<Endpoint> MeshConfig::endpoints() const {
  std::vector<Endpoint> all;
  for (const Service& service : services) {
    for (const Endpoint& endpoint : service.endpoints()) {
      if (std::ranges::count(all, endpoint) == 0) all.push_back(endpoint);
    }
  }
  return all;
}

std::vector<const Machine*> MeshConfig::machines() const {
  std::vector<const Machine*> all;
  for (const Site& site : sites) {
    for (const Machine& machine : site.machines) all.push_back(&machine);
  }
  return all;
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
  for (const Machine* machine : machines()) all.push_back(machine);
  for (const Gateway* gateway : gateways()) all.push_back(gateway);
  for (const Controller& controller : controllers) all.push_back(&controller);
  return all;
}

}  // namespace seawall::config

#include "lab/world/outside.hpp"

#include <netinet/in.h>

#include <fstream>

#include "base/error.hpp"

namespace seawall::lab::world {
namespace {

constexpr size_t kMostVisitors = 1000;

/// The established TCP connections of a client's namespace.
Flows established_in(const NetworkNamespace& network) {
  // The table has "ADDRESS:PORT" in hex, with the address as it lies in memory.
  const auto address = [](const std::string& end) { return ntohl(std::stoul(end, nullptr, 16)); };
  const auto port = [](const std::string& end) -> std::uint16_t {
    return std::stoul(end.substr(9), nullptr, 16);
  };
  Flows flows;
  network.visit([&] {
    std::ifstream table("/proc/thread-self/net/tcp");
    for (std::string slot, local, remote, state, rest;
         table >> slot >> local >> remote >> state && std::getline(table, rest);) {
      if (state == "01") flows.insert({address(local), address(remote), port(local), port(remote)});
    }
  });
  return flows;
}

}  // namespace

Outside::Outside(const Layout& layout, const traffic::Population& population, Wire& wire)
    : layout_(layout), population_(population), wire_(wire) {
  set_up_routers();
  set_up_clients(true);
  set_up_clients(false);
}

void Outside::set_up_routers() {
  UniqueFd device = routers_.add_device("links", Framing::ip);
  auto lines = bring_up("links", "192.0.2.1/32");
  for (CableIndex cable = 0; cable < layout_.cable_count(); ++cable) {
    lines.push_back(fmt::format("address add {}/31 dev links", Layout::neighbour_address(cable).to_string()));
  }
  routers_.configure(lines);
  wire_.plug(kRoutersPort, std::move(device));
}

void Outside::set_up_clients(bool timestamps) {
  const NetworkNamespace& network = clients(timestamps);
  network.set("ipv4/tcp_timestamps", timestamps ? "1" : "0");
  network.set("ipv4/tcp_no_metrics_save", "1");  // These are many hosts, which learn nothing from each other.
  // Spares each arriving packet a walk through the rules below.
  network.set("ipv4/conf/all/accept_local", "1");
  wire_.plug_new(clients_port(timestamps), network, "internet");
  auto lines = bring_up("internet", "192.0.2.1/32");
  lines.push_back(fmt::format("route add local {} dev lo", kSourceNetworks));
  lines.push_back(fmt::format("route add local {} dev lo", kMarkers));
  lines.push_back(fmt::format("route add {} dev internet", kAnycastPrefix));

  // A client behind a small MTU knows it for what it sends, and still announces a full MSS. Learning it by
  // ICMP would shrink the path of every client in this stack.
  lines.push_back(
      fmt::format("route add {} dev internet mtu {} advmss 1460 table 2", kAnycastPrefix, kSmallMtu));
  lines.push_back(fmt::format("rule add fwmark {} lookup 2", traffic::kSmallMtuMark));
  network.configure(lines);
}

const Host& Outside::visitor(NetworkIndex network) {
  if (const auto found = visitors_.find(network); found != visitors_.end()) return found->second;
  if (visitors_.size() == kMostVisitors)
    throw InputError("a lab has visitors in at most {} networks", kMostVisitors);
  const Host& host = visitors_[network];
  UniqueFd device = host.network().add_device("internet", Framing::ip);
  auto lines = bring_up("internet", IpAddress::from_v4(layout_.visitor_address(network)).to_string() + "/32");
  lines.emplace_back("route add default dev internet");
  host.network().configure(lines);
  wire_.plug({PortKind::visitor, network}, std::move(device));
  return host;
}

Flows Outside::open_flows() const {
  Flows flows;
  for (const NetworkNamespace& network : clients_) flows.merge(established_in(network));
  absl::erase_if(
      flows, [&](const packet::Flow& flow) { return population_.find_client(flow.client.v4()) == nullptr; });
  return flows;
}

std::vector<double> Outside::open_connections() const {
  std::vector<double> counts(layout_.topology.networks.size());
  for (const packet::Flow& flow : open_flows()) ++counts[population_.find_client(flow.client.v4())->network];
  for (const auto& [network, host] : visitors_) counts[network] += established_in(host.network()).size();
  return counts;
}

}  // namespace seawall::lab::world

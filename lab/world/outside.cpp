#include "lab/world/outside.hpp"

#include <netinet/in.h>

#include <fstream>

#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall::lab::world {
namespace {

constexpr size_t kMostVisitors = 1000;

/// The established TCP connections of a client's namespace.
Flows established_in(const NetworkNamespace& network) {
  // The tables have "ADDRESS:PORT" in hex, with each word of the address as it lies in memory.
  const auto address = [](const std::string& end) {
    const auto word = [&](size_t index) { return ntohl(std::stoul(end.substr(8 * index, 8), nullptr, 16)); };
    const auto half = [&](size_t index) { return std::uint64_t{word(index)} << 32 | word(index + 1); };
    return end.find(':') == 8 ? packet::Address(word(0)) : packet::Address(half(0), half(2));
  };
  const auto port = [](const std::string& end) -> std::uint16_t {
    return std::stoul(end.substr(end.find(':') + 1), nullptr, 16);
  };
  Flows flows;
  network.visit([&] {
    for (const char* file : {"/proc/thread-self/net/tcp", "/proc/thread-self/net/tcp6"}) {
      std::ifstream table(file);
      for (std::string slot, local, remote, state, rest;
           table >> slot >> local >> remote >> state && std::getline(table, rest);) {
        if (state == "01") flows.insert({address(local), address(remote), port(local), port(remote)});
      }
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
  for (const Family family : layout_.families()) {
    const bool is_v4 = family == internet::kIpv4;
    const auto prefix = [&](std::string_view ipv4) {
      return is_v4 ? std::string(ipv4) : internet::twin_of(Prefix::parse(ipv4).value()).to_string();
    };
    lines.push_back(fmt::format("route add local {} dev lo", prefix(kSourceNetworks)));
    lines.push_back(fmt::format("route add local {} dev lo", prefix(kMarkers)));
    lines.push_back(fmt::format("route add {} dev internet", prefix(kAnycastPrefix)));

    // A client behind a small MTU knows it for what it sends, and still announces a full MSS. Learning it by
    // ICMP would shrink the path of every client in this stack.
    lines.push_back(fmt::format("route add {} dev internet mtu {} advmss {} table 2", prefix(kAnycastPrefix),
                                kSmallMtu, is_v4 ? 1460 : 1440));
    network.visit([&] {
      run_checked({.arguments = {"ip", is_v4 ? "-4" : "-6", "rule", "add", "fwmark",
                                 std::to_string(traffic::kSmallMtuMark), "lookup", "2"}});
    });
  }
  network.configure(lines);
}

const Host& Outside::visitor(NetworkIndex network) {
  if (const auto found = visitors_.find(network); found != visitors_.end()) return found->second;
  if (visitors_.size() == kMostVisitors)
    throw InputError("a lab has visitors in at most {} networks", kMostVisitors);
  const Host& host = visitors_[network];
  UniqueFd device = host.network().add_device("internet", Framing::ip);
  const IpAddress address = IpAddress::from_v4(layout_.visitor_address(network));
  auto lines = bring_up("internet", address.to_string() + "/32");
  lines.emplace_back("route add default dev internet");
  if (layout_.scenario.has_ipv6()) {
    lines.push_back(
        fmt::format("address add {}/128 dev internet nodad", internet::twin_of(address).to_string()));
    lines.emplace_back("route add ::/0 dev internet");
  }
  host.network().configure(lines);
  wire_.plug({PortKind::visitor, network}, std::move(device));
  return host;
}

Flows Outside::open_flows() const {
  Flows flows;
  for (const NetworkNamespace& network : clients_) flows.merge(established_in(network));
  absl::erase_if(flows,
                 [&](const packet::Flow& flow) { return population_.find_client(flow.client) == nullptr; });
  return flows;
}

std::vector<double> Outside::open_connections() const {
  std::vector<double> counts(layout_.topology.networks.size());
  for (const packet::Flow& flow : open_flows()) ++counts[population_.find_client(flow.client)->network];
  for (const auto& [network, host] : visitors_) counts[network] += established_in(host.network()).size();
  return counts;
}

}  // namespace seawall::lab::world

#include "gateway/supervisor/known_addresses.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>

#include <boost/asio/ip/udp.hpp>
#include <fstream>
#include <sstream>

#include "base/asio_address.hpp"
#include "base/unique_fd.hpp"
#include "proxy/hiding/hider.hpp"

namespace seawall::gateway {
namespace {

using SocketAddress = boost::asio::ip::udp::endpoint;

// On disk and between gateways. Each further line has a gateway's id and one address.
constexpr std::string_view kVersion1 = "seawall known addresses 1";
/// Applications go on showing what they stored before a host was renumbered.
constexpr size_t kMostFormerAddresses = 16;

/// The address that the application sees as its peer. To connect a UDP socket sends nothing.
std::optional<IpAddress> source_towards(const Endpoint& application) {
  auto address = to_asio<SocketAddress>(application);
  const UniqueFd probe(socket(address.protocol().family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = address.size();
  if (connect(probe.get(), address.data(), size) != 0 || getsockname(probe.get(), address.data(), &size) != 0)
    return std::nullopt;
  return from_asio(address).address;
}

std::vector<IpAddress> interface_addresses() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  std::vector<IpAddress> addresses;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const int family = one->ifa_addr != nullptr ? one->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    std::memcpy(address.data(), one->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    addresses.push_back(from_asio(address).address);
  }
  freeifaddrs(first);
  return addresses;
}

std::vector<IpAddress> present_addresses(const config::MeshConfig& mesh, const config::Gateway& self,
                                         const std::vector<Endpoint>& applications,
                                         const std::vector<IpAddress>& on_host,
                                         std::vector<IpAddress> used_sources) {
  std::vector<IpAddress> known = std::move(used_sources);
  bool shares_host = false;
  for (const Endpoint& application : applications) {
    // While the inner link is down this is the outside address, which a mask would let outsiders guess.
    const auto source = source_towards(application);
    if (source && proxy::is_private(*source)) known.push_back(*source);
    shares_host |=
        proxy::is_loopback(application.address) || std::ranges::count(on_host, application.address) > 0;
  }
  if (shares_host) {
    std::ranges::remove_copy_if(on_host, std::back_inserter(known), proxy::is_private);
    if (!proxy::is_private(self.address)) known.push_back(self.address);  // behind NAT, on no interface
  }
  std::erase_if(known, [&](const IpAddress& address) {
    return proxy::is_loopback(address) || std::ranges::any_of(mesh.services, [&](const auto& one) {
             return one.endpoint.address == address || one.second_address == address;
           });
  });
  std::ranges::sort(known);
  known.erase(std::ranges::unique(known).begin(), known.end());
  return known;
}

}  // namespace

KnownAddresses::KnownAddresses(node::Node& node)
    : node_(node),
      file_(node.loop(), node.directories().state / "known-addresses", 0600),
      lists_(parse((std::ostringstream() << std::ifstream(file_.path()).rdbuf()).str())),
      on_host_(interface_addresses()),
      kernel_(node.loop(), 1),
      looking_(node.loop(), 500ms, [this](Instant) { list_interfaces(); }) {
  node.on_reload([this] { look_at_host(); });
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == config::Role::gateway) tell(peer.id);
  });
  node.mesh().on_receive(mesh::Topic::addresses, [this](const mesh::Peer& from, ByteView payload) {
    if (from.role == config::Role::gateway) hear(from.id, as_text(payload));
  });
}

void KnownAddresses::learn(const std::vector<proxy::HealthChecks::Finding>& findings,
                           const std::vector<IpAddress>& servers) {
  if (std::exchange(servers_, servers) != servers) tell_all();
  std::vector<Endpoint> applications;
  std::vector<IpAddress> sources;
  for (const auto& finding : findings) {
    applications.push_back(finding.application);
    if (finding.source) sources.push_back(*finding.source);
  }
  if (applications == applications_ && sources == used_sources_) return;
  applications_ = std::move(applications);
  used_sources_ = std::move(sources);
  look_at_host();
}

std::vector<IpAddress> KnownAddresses::all() const {
  std::set<IpAddress> addresses;
  for (const auto& [gateway, list] : lists_) {
    if (node_.config().find_gateway(gateway) != nullptr) addresses.insert(list.begin(), list.end());
  }
  return {addresses.begin(), addresses.end()};
}

KnownAddresses::Lists KnownAddresses::parse(std::string_view text) {
  std::istringstream lines{std::string(text)};
  Lists lists;
  std::string word;
  if (!std::getline(lines, word) || word != kVersion1) return lists;
  for (config::NodeId gateway; lines >> gateway.value >> word;) {
    if (const auto address = IpAddress::parse(word)) lists[gateway].push_back(*address);
  }
  return lists;
}

std::string KnownAddresses::to_text(const Lists& lists) {
  std::string text = fmt::format("{}\n", kVersion1);
  for (const auto& [gateway, list] : lists) {
    for (const IpAddress& address : list) text += fmt::format("{} {}\n", gateway.value, address.to_string());
  }
  return text;
}

// That waits for a lock which the kernel holds while any link or namespace of the host is changing.
void KnownAddresses::list_interfaces() {
  if (std::exchange(is_listing_, true)) return;
  kernel_.run(interface_addresses, [this](Outcome<std::vector<IpAddress>> outcome) {
    is_listing_ = false;
    if (outcome.value) on_host_ = std::move(*outcome.value);
    look_at_host();
  });
}

void KnownAddresses::look_at_host() {
  const config::NodeId self = node_.self().id;
  const auto present = present_addresses(node_.config(), *node_.config().find_gateway(self), applications_,
                                         on_host_, used_sources_);
  std::vector<IpAddress> list = lists_[self];
  std::erase_if(list, [&](const IpAddress& address) { return std::ranges::binary_search(present, address); });
  if (list.size() > kMostFormerAddresses) list.erase(list.begin(), list.end() - kMostFormerAddresses);
  std::ranges::copy(present, std::back_inserter(list));
  if (list == lists_[self]) return;
  lists_[self] = std::move(list);
  file_.save(to_text(lists_));
  tell_all();
}

// A gateway has the last word on its own list. What it says of another serves a newcomer while that is down.
void KnownAddresses::hear(config::NodeId teller, std::string_view text) {
  const Lists before = lists_;
  Lists told = parse(text);
  lists_[teller] = told[teller];
  lists_.merge(told);
  if (lists_ != before) file_.save(to_text(lists_));
}

void KnownAddresses::tell(config::NodeId gateway) {
  Lists told = lists_;
  std::ranges::copy(servers_, std::back_inserter(told[node_.self().id]));
  node_.mesh().send_message(gateway, mesh::Topic::addresses, as_bytes(to_text(told)));
}

void KnownAddresses::tell_all() {
  for (const mesh::Peer& peer : node_.mesh().peers(config::Role::gateway)) tell(peer.id);
}

}  // namespace seawall::gateway

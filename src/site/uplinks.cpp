#include "site/uplinks.hpp"

#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sys/socket.h>

#include <cstring>
#include <ranges>

#include "base/error.hpp"

namespace seawall::site {
namespace {

UniqueFd open_for_replies(int family, int protocol) {
  UniqueFd socket(check_errno(::socket(family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
                              "open a raw socket for replies (it needs CAP_NET_RAW)"));
  const int buffer_bytes = 8 << 20;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  return socket;
}

}  // namespace

Uplinks::Uplinks(filter::Dataplane& dataplane, const config::Site& site)
    : dataplane_(dataplane),
      ip_socket_(open_for_replies(AF_INET, IPPROTO_RAW)),
      frame_socket_(open_for_replies(AF_PACKET, 0)) {
  update(site, std::vector<announce::Session>(site.neighbours.size()));
  knows_sessions_ = false;
}

void Uplinks::update(const config::Site& site, const std::vector<announce::Session>& sessions) {
  if (!std::ranges::equal(neighbours_, site.neighbours, {}, &Neighbour::address, &config::Neighbour::address))
    paths_ = {};
  knows_sessions_ = true;
  neighbours_.clear();
  for (size_t link = 0; link < site.neighbours.size(); ++link) {
    const config::Neighbour& neighbour = site.neighbours[link];
    neighbours_.push_back({neighbour.address, neighbour.relation == config::Relation::transit,
                           neighbour.bgp.route_server, sessions[link].established});
  }
}

void Uplinks::set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) {
  if (!doors) return dataplane_.fall_silent(service);
  dataplane_.set_doors(service, doors->doors, doors->refused_share);
}

void Uplinks::send(ByteView ip, flows::Link link) {
  const std::uint32_t client = reinterpret_cast<const packet::Ipv4Header*>(ip.data())->destination;
  if (link < neighbours_.size() && neighbours_[link].is_up) {
    const Neighbour& neighbour = neighbours_[link];
    if (const ReturnPaths::Path* path = paths_.find(client, link)) return send_by(*path, ip);
    if (neighbour.address.is_v4() && !neighbour.is_route_server && paths_.latest(link) == nullptr)
      return send_to(neighbour.address, ip);
  }
  link = default_link();
  const ReturnPaths::Path* path = paths_.find(client, link);
  if (path == nullptr) path = paths_.latest(link);
  path != nullptr ? send_by(*path, ip) : send_to(neighbours_[link].address, ip);
}

bool Uplinks::has_next_hop(flows::Link link) const {
  const Neighbour& neighbour = neighbours_[link];
  return neighbour.is_up &&
         (paths_.latest(link) != nullptr || (neighbour.address.is_v4() && !neighbour.is_route_server));
}

std::vector<flows::Link> Uplinks::dead_ends() const {
  if (!knows_sessions_) return {};
  std::vector<flows::Link> links = {flows::kAnyLink};
  for (size_t link = 0; link < neighbours_.size(); ++link) {
    if (!has_next_hop(link)) {
      links.push_back(link);
    } else if (neighbours_[link].is_transit) {
      return {};
    }
  }
  return links;
}

flows::Link Uplinks::default_link() const {
  return std::ranges::max(std::views::iota(size_t{0}, neighbours_.size()), {}, [&](size_t link) {
    const Neighbour& neighbour = neighbours_[link];
    const bool has_third_party = paths_.latest(link) != nullptr;
    return std::tuple(neighbour.address.is_v4() || has_third_party, neighbour.is_transit, neighbour.is_up,
                      !neighbour.is_route_server, !has_third_party);
  });
}

void Uplinks::send_to(const IpAddress& next_hop, ByteView ip) const {
  if (!next_hop.is_v4()) return;
  // Given a whole packet, the kernel takes this address as the next hop and leaves the header alone.
  const sockaddr_in to = {.sin_family = AF_INET, .sin_addr = {htonl(next_hop.v4())}};
  ::sendto(ip_socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

void Uplinks::send_by(const ReturnPaths::Path& path, ByteView ip) const {
  sockaddr_ll to = {.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(path.interface)};
  std::memcpy(&to.sll_protocol, &path.header[offsetof(packet::EthernetHeader, type)], sizeof to.sll_protocol);
  iovec parts[] = {{const_cast<std::uint8_t*>(path.header.data()), path.size},
                   {const_cast<std::uint8_t*>(ip.data()), ip.size()}};
  const msghdr message = {.msg_name = &to, .msg_namelen = sizeof to, .msg_iov = parts, .msg_iovlen = 2};
  ::sendmsg(frame_socket_.get(), &message, 0);
}

}  // namespace seawall::site

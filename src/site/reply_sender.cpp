#include "site/reply_sender.hpp"

#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sys/socket.h>

#include <cstring>
#include <ranges>

#include "base/error.hpp"
#include "packet/packet.hpp"

namespace seawall::site {
namespace {

constexpr size_t kBatch = 64;

UniqueFd open_for_replies(int family, int protocol, int type = SOCK_RAW) {
  UniqueFd socket(check_errno(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
                              "open a raw socket for replies (it needs CAP_NET_RAW)"));
  const int buffer_bytes = 8 << 20;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  return socket;
}

bool is_ipv6(ByteView ip) {
  return ip[0] >> 4 == 6;
}

}  // namespace

std::vector<ReplySender::Neighbour> ReplySender::describe(const config::MeshConfig& mesh,
                                                          const config::Machine& site,
                                                          const std::vector<announce::Session>& sessions) {
  std::vector<Neighbour> neighbours;
  for (size_t link = 0; link < site.neighbours.size(); ++link) {
    const config::Neighbour& neighbour = site.neighbours[link];
    const announce::Session& session = sessions[link];
    const announce::Families carried =
        session.established ? announce::families_of(mesh.prefixes) & ~session.lacking : 0;
    neighbours.push_back({neighbour.address, neighbour.second_address,
                          neighbour.relation == config::Relation::transit, neighbour.bgp.route_server,
                          carried});
  }
  return neighbours;
}

ReplySender::ReplySender(Loop& loop, const filter::Dataplane& dataplane, SharedRouters& routers,
                         std::vector<Neighbour> neighbours)
    : loop_(loop),
      dataplane_(dataplane),
      routers_(routers),
      ip_socket_(open_for_replies(AF_INET, IPPROTO_RAW)),
      frame_socket_(open_for_replies(AF_PACKET, 0)),
      link_socket_(open_for_replies(AF_PACKET, 0, SOCK_DGRAM)) {
  update(std::move(neighbours));
}

void ReplySender::update(std::vector<Neighbour> neighbours) {
  if (!std::ranges::equal(neighbours_, neighbours, {}, &Neighbour::address, &Neighbour::address)) {
    paths_ = {};
    std::ranges::fill(has_third_party_, false);
  }
  neighbours_ = std::move(neighbours);
  const auto is_reached_by_ipv6 = [](const Neighbour& one) {
    return one.carried != 0 && !one.second_address.value_or(one.address).is_v4();
  };
  if (!ipv6_socket_ && std::ranges::any_of(neighbours_, is_reached_by_ipv6))
    ipv6_socket_ = open_for_replies(AF_INET6, IPPROTO_RAW);
}

void ReplySender::note(const filter::CleanPacket& packet, Instant now) {
  if (!is_forwarded(packet.verdict)) return;
  paths_.note(packet, now);
  const ReturnPaths::Path* path = paths_.latest(packet.link);
  if (path != nullptr && now >= next_shared_[packet.link] && packet.link < neighbours_.size()) {
    next_shared_[packet.link] = now + 1s;
    routers_.note(neighbours_[packet.link].address, *path);
  }
  has_third_party_[packet.link].store(path != nullptr, std::memory_order_relaxed);
}

void ReplySender::take_shared_routers() {
  for (size_t link = 0; link < neighbours_.size(); ++link) {
    if (neighbours_[link].is_next_hop(neighbours_[link].carried)) continue;
    if (const auto path = routers_.find(neighbours_[link].address)) paths_.set_latest(link, *path);
  }
}

void ReplySender::send(ByteView ip, flows::Link link) {
  if (!turn_) {
    turn_ = Clock::now();
    post(loop_, lifetime_.guard([this] {
      flush();
      turn_.reset();
    }));
  }
  const auto parsed = packet::parse_ip(ip);
  if (!parsed) return;
  const packet::Address& client = parsed->ip.destination;
  const announce::Families family = client.is_v4() ? announce::kIpv4 : announce::kIpv6;
  const ReturnPaths::Path* proposed = paths_.note_reply(ip);
  if (link < neighbours_.size() && (neighbours_[link].carried & family) != 0) {
    const Neighbour& neighbour = neighbours_[link];
    if (proposed != nullptr) return send_by(*proposed, ip);
    if (const ReturnPaths::Path* path = paths_.find(client, link)) return send_by(*path, ip);
    if (neighbour.is_next_hop(family) && paths_.latest(link) == nullptr) return send_to_speaker(link, ip);
  }
  if (std::exchange(took_shared_, *turn_) != *turn_) take_shared_routers();
  link = default_link(family);
  // Any router of a transit reaches the client, whose own may have been replaced since it last spoke.
  const Neighbour& neighbour = neighbours_[link];
  const bool any_will_do = neighbour.is_transit && !neighbour.is_route_server &&
                           (paths_.latest(link) != nullptr || neighbour.is_next_hop(family));
  const ReturnPaths::Path* path = any_will_do ? nullptr : paths_.find(client, link);
  if (path == nullptr) path = paths_.latest(link);
  path != nullptr ? send_by(*path, ip) : send_to_speaker(link, ip);
}

flows::Link ReplySender::default_link(announce::Families family) const {
  return std::ranges::max(std::views::iota(size_t{0}, neighbours_.size()), {}, [&](size_t link) {
    const Neighbour& neighbour = neighbours_[link];
    const bool has_third_party = paths_.latest(link) != nullptr;
    return std::tuple(neighbour.address.is_v4() || family == announce::kIpv6 || has_third_party,
                      neighbour.is_transit, (neighbour.carried & family) != 0, !neighbour.is_route_server,
                      !has_third_party);
  });
}

void ReplySender::send_to_speaker(flows::Link link, ByteView ip) {
  if (const ReturnPaths::Path* path = paths_.to_speaker(link, *turn_)) return send_by(*path, ip);
  if (is_ipv6(ip)) return send_ipv6_to_speaker(link, ip);
  const IpAddress& next_hop = neighbours_[link].address;
  if (!next_hop.is_v4()) return;
  flush();
  // Given a whole packet, the kernel takes this address as the next hop and leaves the header alone.
  const sockaddr_in to = {.sin_family = AF_INET, .sin_addr = {htonl(next_hop.v4())}};
  ::sendto(ip_socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

void ReplySender::send_ipv6_to_speaker(flows::Link link, ByteView ip) {
  flush();
  const IpAddress next_hop = neighbours_[link].second_address.value_or(neighbours_[link].address);
  if (!next_hop.is_v4()) {
    sockaddr_in6 to = {.sin6_family = AF_INET6};
    std::ranges::copy(next_hop.bytes(), to.sin6_addr.s6_addr);
    ::sendto(ipv6_socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  } else if (const std::optional<filter::Speaker> speaker = dataplane_.speaker_of(link)) {
    sockaddr_ll to = {.sll_family = AF_PACKET,
                      .sll_protocol = htons(packet::kEtherIpv6),
                      .sll_ifindex = static_cast<int>(speaker->device),
                      .sll_halen = sizeof speaker->mac};
    std::ranges::copy(speaker->mac.bytes, to.sll_addr);
    ::sendto(link_socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
}

void ReplySender::send_by(const ReturnPaths::Path& path, ByteView ip) {
  queued_.push_back({path.interface, frames_.size(), path.size + ip.size()});
  frames_.insert(frames_.end(), path.header.begin(), path.header.begin() + path.size);
  reinterpret_cast<packet::Be16&>(frames_[frames_.size() - sizeof(packet::Be16)]) =
      is_ipv6(ip) ? packet::kEtherIpv6 : packet::kEtherIpv4;
  frames_.insert(frames_.end(), ip.begin(), ip.end());
  if (queued_.size() == kBatch) flush();
}

void ReplySender::flush() {
  std::array<sockaddr_ll, kBatch> addresses;
  std::array<iovec, kBatch> data;
  std::array<mmsghdr, kBatch> messages;
  for (size_t i = 0; i < queued_.size(); ++i) {
    std::uint8_t* frame = &frames_[queued_[i].offset];
    addresses[i] = {.sll_family = AF_PACKET, .sll_ifindex = static_cast<int>(queued_[i].interface)};
    std::memcpy(&addresses[i].sll_protocol, frame + offsetof(packet::EthernetHeader, type),
                sizeof(std::uint16_t));
    data[i] = {frame, queued_[i].size};
    messages[i] = {.msg_hdr = {.msg_name = &addresses[i],
                               .msg_namelen = sizeof addresses[i],
                               .msg_iov = &data[i],
                               .msg_iovlen = 1}};
  }
  // A frame that the kernel will not take is lost, like any other.
  for (size_t first = 0; first < queued_.size();)
    first += std::max(1, ::sendmmsg(frame_socket_.get(), &messages[first], queued_.size() - first, 0));
  queued_.clear();
  frames_.clear();
}

}  // namespace seawall::site

#include "site/reply_sender.hpp"

#include <netinet/in.h>
#include <netpacket/packet.h>
#include <sys/socket.h>

#include <cstring>
#include <ranges>

#include "base/error.hpp"

namespace seawall::site {
namespace {

constexpr size_t kBatch = 64;

UniqueFd open_for_replies(int family, int protocol) {
  UniqueFd socket(check_errno(::socket(family, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol),
                              "open a raw socket for replies (it needs CAP_NET_RAW)"));
  const int buffer_bytes = 8 << 20;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  return socket;
}

}  // namespace

std::vector<ReplySender::Neighbour> ReplySender::describe(const config::Machine& site,
                                                          const std::vector<announce::Session>& sessions) {
  std::vector<Neighbour> neighbours;
  for (size_t link = 0; link < site.neighbours.size(); ++link) {
    const config::Neighbour& neighbour = site.neighbours[link];
    neighbours.push_back({neighbour.address, neighbour.relation == config::Relation::transit,
                          neighbour.bgp.route_server, sessions[link].established});
  }
  return neighbours;
}

ReplySender::ReplySender(Loop& loop, SharedRouters& routers, std::vector<Neighbour> neighbours)
    : loop_(loop),
      routers_(routers),
      ip_socket_(open_for_replies(AF_INET, IPPROTO_RAW)),
      frame_socket_(open_for_replies(AF_PACKET, 0)),
      neighbours_(std::move(neighbours)) {}

void ReplySender::update(std::vector<Neighbour> neighbours) {
  if (!std::ranges::equal(neighbours_, neighbours, {}, &Neighbour::address, &Neighbour::address)) {
    paths_ = {};
    std::ranges::fill(has_third_party_, false);
  }
  neighbours_ = std::move(neighbours);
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
    if (neighbours_[link].is_next_hop()) continue;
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
  const std::uint32_t client = reinterpret_cast<const packet::Ipv4Header*>(ip.data())->destination;
  if (link < neighbours_.size() && neighbours_[link].is_up) {
    const Neighbour& neighbour = neighbours_[link];
    if (const ReturnPaths::Path* path = paths_.find(client, link)) return send_by(*path, ip);
    if (neighbour.is_next_hop() && paths_.latest(link) == nullptr) return send_to_speaker(link, ip);
  }
  if (std::exchange(took_shared_, *turn_) != *turn_) take_shared_routers();
  link = default_link();
  const ReturnPaths::Path* path = paths_.find(client, link);
  if (path == nullptr) path = paths_.latest(link);
  path != nullptr ? send_by(*path, ip) : send_to_speaker(link, ip);
}

flows::Link ReplySender::default_link() const {
  return std::ranges::max(std::views::iota(size_t{0}, neighbours_.size()), {}, [&](size_t link) {
    const Neighbour& neighbour = neighbours_[link];
    const bool has_third_party = paths_.latest(link) != nullptr;
    return std::tuple(neighbour.address.is_v4() || has_third_party, neighbour.is_transit, neighbour.is_up,
                      !neighbour.is_route_server, !has_third_party);
  });
}

void ReplySender::send_to_speaker(flows::Link link, ByteView ip) {
  if (const ReturnPaths::Path* path = paths_.to_speaker(link, *turn_)) return send_by(*path, ip);
  const IpAddress& next_hop = neighbours_[link].address;
  if (!next_hop.is_v4()) return;
  flush();
  // Given a whole packet, the kernel takes this address as the next hop and leaves the header alone.
  const sockaddr_in to = {.sin_family = AF_INET, .sin_addr = {htonl(next_hop.v4())}};
  ::sendto(ip_socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

void ReplySender::send_by(const ReturnPaths::Path& path, ByteView ip) {
  queued_.push_back({path.interface, frames_.size(), path.size + ip.size()});
  frames_.insert(frames_.end(), path.header.begin(), path.header.begin() + path.size);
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

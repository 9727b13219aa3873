#include "site/uplinks.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/error.hpp"

namespace seawall::site {

Uplinks::Uplinks(filter::Dataplane& dataplane, const config::Site& site)
    : dataplane_(dataplane),
      socket_(check_errno(::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_RAW),
                          "open a raw socket for replies (it needs CAP_NET_RAW)")) {
  const int buffer_bytes = 8 << 20;
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  update(site, std::vector<announce::Session>(site.neighbours.size()));
}

void Uplinks::update(const config::Site& site, const std::vector<announce::Session>& sessions) {
  int best_rank = -1;
  for (size_t link = 0; link < site.neighbours.size(); ++link) {
    const config::Neighbour& neighbour = site.neighbours[link];
    const int rank =
        (neighbour.relation == config::Relation::transit ? 2 : 0) + (sessions[link].established ? 1 : 0);
    if (!neighbour.address.is_v4() || rank <= best_rank) continue;
    best_rank = rank;
    default_hop_ = neighbour.address.v4();
  }
  next_hops_.clear();
  for (size_t link = 0; link < site.neighbours.size(); ++link) {
    const IpAddress& address = site.neighbours[link].address;
    next_hops_.push_back(sessions[link].established && address.is_v4() ? address.v4() : default_hop_);
  }
}

void Uplinks::set_doors(const Endpoint& service, const std::optional<flows::Doors>& doors) {
  if (!doors) return dataplane_.fall_silent(service);
  dataplane_.set_doors(service, doors->doors, doors->refused_share);
}

void Uplinks::send(ByteView ip, flows::Link link) {
  // Given a whole packet, the kernel takes this address as the next hop and leaves the header alone.
  const std::uint32_t hop = link < next_hops_.size() ? next_hops_[link] : default_hop_;
  const sockaddr_in to = {.sin_family = AF_INET, .sin_addr = {htonl(hop)}};
  ::sendto(socket_.get(), ip.data(), ip.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

}  // namespace seawall::site

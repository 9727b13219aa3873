#include "mesh/backhaul.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/error.hpp"

namespace seawall::mesh {
namespace {

constexpr Duration kRouteLife = 200ms;

struct RouteMessage {
  nlmsghdr header{
      .nlmsg_len = NLMSG_LENGTH(sizeof(rtmsg)), .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST};
  rtmsg route{};
  std::array<std::uint8_t, 4096> attributes{};

  void add(std::uint16_t type, ByteView value) {
    const rtattr attribute = {.rta_len = static_cast<std::uint16_t>(RTA_LENGTH(value.size())),
                              .rta_type = type};
    std::uint8_t* end = &attributes[RTM_PAYLOAD(&header)];
    std::memcpy(end, &attribute, sizeof attribute);
    std::ranges::copy(value, end + sizeof attribute);
    header.nlmsg_len += RTA_SPACE(value.size());
  }

  [[nodiscard]] std::uint32_t interface() const {
    std::uint32_t index = 0;
    auto left = static_cast<int>(RTM_PAYLOAD(&header));
    for (const rtattr* one = RTM_RTA(&route); RTA_OK(one, left); one = RTA_NEXT(one, left)) {
      if (one->rta_type == RTA_OIF) std::memcpy(&index, RTA_DATA(one), sizeof index);
    }
    return index;
  }
};

}  // namespace

Backhaul::Backhaul(const IpAddress& ours, std::vector<std::string> uplinks)
    : ours_(ours),
      uplinks_(std::move(uplinks)),
      netlink_(check_errno(::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
                           "open a routing socket")) {}

std::optional<std::uint32_t> Backhaul::way_to(const IpAddress& peer, Instant now) {
  Way& way = ways_[peer];
  if (now < way.good_until) return way.interface;
  // IPv6 takes a packet's interface only as a wish, so each batch must ask anew.
  way.good_until = now + (peer.is_v4() ? kRouteLife : 1ns);
  const auto chosen = find_route(peer, 0);
  if (chosen && chosen->is_local) return way.interface = 0;
  const auto route = chosen ? find_route(peer, chosen->interface) : std::nullopt;
  if (!route) return way.interface = std::nullopt;
  const bool is_barred = route->is_default && !may_take_default_by(chosen->interface);
  if (!std::exchange(way.is_barred, is_barred) && is_barred) {
    spdlog::error(
        "sending nothing to {}: only the default route leads there, and not by the interface that has {}; "
        "add a route over the backhaul",
        peer.to_string(), ours_.to_string());
  }
  return way.interface = is_barred ? std::nullopt : std::optional(peer.is_v4() ? chosen->interface : 0);
}

bool Backhaul::may_take_default_by(std::uint32_t interface) const {
  return has_our_address(interface) || std::ranges::any_of(uplinks_, [this](const std::string& name) {
           return has_our_address(::if_nametoindex(name.c_str()));
         });
}

// Not getifaddrs(), which may wait for the kernel's routing lock for so long that the daemon counts as
// frozen.
bool Backhaul::has_our_address(std::uint32_t interface) const {
  const auto route = interface != 0 ? find_route(ours_, interface) : std::nullopt;
  return route && route->is_local && route->interface == interface;
}

std::optional<Backhaul::Route> Backhaul::find_route(const IpAddress& to, std::uint32_t interface) const {
  RouteMessage message;
  message.route.rtm_family = to.is_v4() ? AF_INET : AF_INET6;
  message.route.rtm_dst_len = to.bit_count();
  message.add(RTA_DST, to.bytes());
  if (to != ours_) {
    message.route.rtm_src_len = ours_.bit_count();
    message.add(RTA_SRC, ours_.bytes());
  }
  if (interface != 0) {
    message.route.rtm_flags = RTM_F_FIB_MATCH;
    message.add(RTA_OIF, {reinterpret_cast<const std::uint8_t*>(&interface), sizeof interface});
  }
  // The kernel has answered by the time that send() returns.
  if (::send(netlink_.get(), &message, message.header.nlmsg_len, 0) < 0 ||
      ::recv(netlink_.get(), &message, sizeof message, 0) <
          static_cast<ssize_t>(NLMSG_LENGTH(sizeof(rtmsg))) ||
      message.header.nlmsg_type != RTM_NEWROUTE || message.header.nlmsg_len > sizeof message) {
    return std::nullopt;
  }
  return Route{message.interface(), message.route.rtm_type == RTN_LOCAL, message.route.rtm_dst_len == 0};
}

}  // namespace seawall::mesh

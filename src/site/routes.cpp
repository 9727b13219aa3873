#include "site/routes.hpp"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include "netlink/netlink.hpp"

namespace seawall::site {
namespace {

void add_interface(Interfaces& interfaces, unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  if (::if_indextoname(index, name.data()) != nullptr) interfaces.emplace(name.data());
}

}  // namespace

std::map<IpAddress, Interfaces> list_addresses() {
  std::map<IpAddress, Interfaces> addresses;
  netlink::Request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{}).send(NETLINK_ROUTE, [&](const nlmsghdr& reply) {
    // On a point-to-point link, IFA_ADDRESS is the far end's.
    ByteView bytes = netlink::find_attribute(reply, sizeof(ifaddrmsg), IFA_LOCAL);
    if (bytes.empty()) bytes = netlink::find_attribute(reply, sizeof(ifaddrmsg), IFA_ADDRESS);
    const auto& body = netlink::body_of<ifaddrmsg>(reply);
    if (body.ifa_family == AF_INET || body.ifa_family == AF_INET6)
      add_interface(addresses[IpAddress::from_bytes(bytes)], body.ifa_index);
  });
  return addresses;
}

Route find_route(const IpAddress& from, const IpAddress& to) {
  const bool has_source = from.is_v4() == to.is_v4();
  rtmsg question{.rtm_flags = RTM_F_FIB_MATCH};
  question.rtm_family = to.is_v4() ? AF_INET : AF_INET6;
  question.rtm_dst_len = to.bit_count();
  question.rtm_src_len = has_source ? from.bit_count() : 0;
  netlink::Request request(RTM_GETROUTE, 0, question);
  request.add(RTA_DST, to.bytes());
  if (has_source) request.add(RTA_SRC, from.bytes());

  Route route;
  request.send(NETLINK_ROUTE, [&](const nlmsghdr& reply) {
    route.prefix_length = netlink::body_of<rtmsg>(reply).rtm_dst_len;
    if (const ByteView index = netlink::find_attribute(reply, sizeof(rtmsg), RTA_OIF); !index.empty())
      add_interface(route.interfaces, *reinterpret_cast<const unsigned*>(index.data()));
    for (ByteView hops = netlink::find_attribute(reply, sizeof(rtmsg), RTA_MULTIPATH); !hops.empty();) {
      const auto& hop = *reinterpret_cast<const rtnexthop*>(hops.data());
      add_interface(route.interfaces, hop.rtnh_ifindex);
      hops = hops.subspan(hop.rtnh_len);
    }
  });
  return route;
}

}  // namespace seawall::site

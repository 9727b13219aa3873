#include "base/interfaces.hpp"

#include <ifaddrs.h>
#include <net/if.h>

#include <boost/asio/ip/udp.hpp>
#include <cstring>

#include "base/asio_address.hpp"

namespace seawall {

std::map<IpAddress, std::string> addresses_of_host() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  std::map<IpAddress, std::string> addresses;
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const int family = one->ifa_addr != nullptr ? one->ifa_addr->sa_family : AF_UNSPEC;
    if (family != AF_INET && family != AF_INET6) continue;
    boost::asio::ip::udp::endpoint address;
    std::memcpy(address.data(), one->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    std::string& name = addresses[from_asio(address).address];
    if (name.empty() || (one->ifa_flags & IFF_UP) != 0) name = one->ifa_name;
  }
  freeifaddrs(first);
  return addresses;
}

}  // namespace seawall

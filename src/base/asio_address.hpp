// Between Seawall's endpoints and Asio's, which are also the socket API's.
#pragma once

#include <algorithm>
#include <boost/asio/ip/basic_endpoint.hpp>

#include "base/address.hpp"

namespace seawall {

template <class AsioEndpoint>
AsioEndpoint to_asio(const Endpoint& endpoint) {
  namespace ip = boost::asio::ip;
  if (endpoint.address.is_v4()) return {ip::address_v4(endpoint.address.v4()), endpoint.port};
  ip::address_v6::bytes_type bytes;
  std::ranges::copy(endpoint.address.bytes(), bytes.begin());
  return {ip::address_v6(bytes), endpoint.port};
}

template <class Protocol>
Endpoint from_asio(const boost::asio::ip::basic_endpoint<Protocol>& endpoint) {
  namespace ip = boost::asio::ip;
  ip::address address = endpoint.address();
  if (address.is_v6() && address.to_v6().is_v4_mapped())
    address = ip::make_address_v4(ip::v4_mapped, address.to_v6());
  return {address.is_v4() ? IpAddress::from_v4(address.to_v4().to_uint())
                          : IpAddress::from_bytes(address.to_v6().to_bytes()),
          endpoint.port()};
}

}  // namespace seawall

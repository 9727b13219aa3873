// Version 2 of the PROXY protocol: a binary header that tells an application whose connection this is.
#pragma once

#include <string>

#include "base/address.hpp"

namespace seawall::proxy {

/// Both are IPv4, as all services are.
std::string proxy_header(const Endpoint& client, const Endpoint& service);
/// For a connection of the gateway's own, such as a health check.
std::string local_proxy_header();

}  // namespace seawall::proxy

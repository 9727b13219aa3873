// Each connection to an application takes one of this host's ports for that address and port.
#pragma once

#include <vector>

#include "proxy/worker.pb.h"

namespace seawall::gateway {

/// The size of `net.ipv4.ip_local_port_range`.
size_t count_local_ports();

/// For each service, the requests in flight that so many ports allow.
std::vector<double> places_by_ports(const proxy::wire::Setup& setup, size_t ports);

}  // namespace seawall::gateway

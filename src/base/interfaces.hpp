#pragma once

#include <map>
#include <string>

#include "base/address.hpp"

namespace seawall {

/// This host's addresses, each with the name of its interface: one that is up, if there are several.
std::map<IpAddress, std::string> addresses_of_host();

}  // namespace seawall

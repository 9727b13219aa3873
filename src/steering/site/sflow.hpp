// The one thing that steering wants from sFlow version 5: a neighbour's counters for its port towards us.
#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "steering/site/load_meter.hpp"

namespace seawall::steering {

/// The generic interface counters in a datagram. Nothing if it is malformed.
std::vector<Sent> parse_sflow(ByteView datagram);

}  // namespace seawall::steering

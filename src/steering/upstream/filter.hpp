#pragma once

#include "announce/upstream_filter.hpp"

namespace seawall::steering {

using announce::UpstreamFilter;
using UpstreamFilters = std::vector<UpstreamFilter>;  ///< By link.

}  // namespace seawall::steering

#pragma once

#include <fmt/format.h>

#include "steering/layout.hpp"

namespace seawall::steering {

/// Sites s0, s1, ... of 10 Gbps and 10 Mpps, close together. Each buys from transits a (AS 1) and b (AS 2),
/// so site N has links 2N and 2N + 1.
inline std::vector<config::Site> small_mesh(int site_count) {
  std::vector<config::Site> sites(site_count);
  for (int index = 0; config::Site & site : sites) {
    site.name = fmt::format("s{}", index);
    site.location = {50, 2.0 * index++};
    site.capacity_gbps = 10;
    site.capacity_mpps = 10;
    site.neighbours = {{.name = "a", .asn = 1}, {.name = "b", .asn = 2}};
  }
  return sites;
}

}  // namespace seawall::steering

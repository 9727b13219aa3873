// What full links and filters do to packets.
#pragma once

#include "lab/internet/topology.hpp"

namespace seawall::internet {

/// Ethernet's preamble, checksum and gap. They take up a link, and no receiver sees them.
constexpr int kWireBytesPerFrame = 24;

/// As on the wire.
struct Rate {
  double bits_per_s = 0;
  double packets_per_s = 0;

  Rate& operator+=(Rate other) {
    return *this = {bits_per_s + other.bits_per_s, packets_per_s + other.packets_per_s};
  }
  Rate operator-(Rate other) const {
    return {bits_per_s - other.bits_per_s, packets_per_s - other.packets_per_s};
  }
  Rate operator*(double factor) const { return {bits_per_s * factor, packets_per_s * factor}; }
};

struct Links {
  /// Takes what each link is offered and, if not all, the share of each site's machines that are at work.
  Links(const Topology& topology, std::vector<Rate> offered_by_link,
        const std::vector<double>& machine_shares = {});

  std::vector<Rate> offered;
  std::vector<double> pass;         ///< By link: the share of packets, clean or not, that get through.
  std::vector<double> utilisation;  ///< By site.
};

}  // namespace seawall::internet

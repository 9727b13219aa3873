// The [filter] table: the size of each site's flow table, its limits, and what may reach the host itself.
#pragma once

#include <cstdint>
#include <vector>

#include "base/address.hpp"

namespace seawall::config {

class TomlTable;

struct FilterSettings {
  /// Connections in the whole mesh, since every site knows them all. Each takes 14 bytes.
  std::uint32_t flows = 4'500'000;
  /// Rules and limits are counted and not enforced.
  bool count_only = false;

  // Each site applies these limits by itself.
  std::uint32_t syns_per_network_per_s = 2'000;  ///< Answers to the SYNs of one /24.
  std::uint32_t handshakes_per_source_per_s = 2'000;
  std::uint32_t packets_per_flow_per_s = 20'000;
  std::uint32_t packets_per_source_per_s = 200'000;

  /// TCP ports of the host that anyone may reach through a filtered interface.
  std::vector<std::uint16_t> host_ports = {22};
  /// Sources that may send the host anything, as BGP neighbours, gateways and controllers always may.
  std::vector<Prefix> trusted;
};

FilterSettings read_filter_settings(TomlTable table);

}  // namespace seawall::config

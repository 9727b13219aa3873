#include "config/filter_settings.hpp"

#include "config/toml_table.hpp"

namespace seawall::config {

FilterSettings read_filter_settings(TomlTable table) {
  constexpr std::uint32_t kMaxRate = 100'000'000;
  FilterSettings settings;
  table.read("flows", settings.flows, 1'000, 200'000'000);
  table.read("count_only", settings.count_only);
  table.read("syns_per_network_per_s", settings.syns_per_network_per_s, 1, kMaxRate);
  table.read("handshakes_per_source_per_s", settings.handshakes_per_source_per_s, 1, kMaxRate);
  table.read("packets_per_flow_per_s", settings.packets_per_flow_per_s, 1, kMaxRate);
  table.read("packets_per_source_per_s", settings.packets_per_source_per_s, 1, kMaxRate);
  if (const auto ports = table.find("host_ports")) {
    settings.host_ports.clear();
    for (const auto& port : ports->list()) settings.host_ports.push_back(port.integer(1, 65535));
  }
  for (const auto& prefix : table.list("trusted")) settings.trusted.push_back(prefix.prefix());
  table.finish();
  return settings;
}

}  // namespace seawall::config

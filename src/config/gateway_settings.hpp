// The [gateway] table: how gateways treat clients and applications.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"

namespace seawall::config {

class TomlTable;
struct Service;

/// How to reach one service's applications: [gateway.service.NAME].
struct ApplicationSettings {
  std::string health_path;  ///< Without it, a check only connects.
  std::string tls_name;     ///< The name on their certificates. Plain HTTP without it.
  std::optional<Path> tls_ca;
};

struct GatewaySettings {
  std::uint32_t workers = 2;  ///< At least; more start as connections grow.
  std::uint32_t max_connections = 1'000'000;
  double idle_timeout_s = 3600;
  double application_timeout_s = 75;
  double drain_s = 30;
  std::string account_header;
  std::optional<Path> access_log;  ///< A relative path is below the state directory.
  std::vector<Prefix> partners;    ///< Never slowed down or banned.
  std::vector<Prefix> shown_addresses;
  std::vector<IpAddress> hidden_addresses;  ///< Besides those that the mesh's description names.
  std::map<std::string, ApplicationSettings> services;
};

GatewaySettings read_gateway_settings(TomlTable table, const std::vector<Service>& declared);

}  // namespace seawall::config

#include "config/gateway_settings.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "config/mesh_config.hpp"
#include "config/toml_table.hpp"

namespace seawall::config {
namespace {

/// For a value that goes into a request as it is.
std::string read_word(const TomlValue& value) {
  std::string text = value.text();
  if (text.empty() || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    value.fail("must be ASCII text without spaces");
  }
  return text;
}

ApplicationSettings read_application(TomlTable table) {
  ApplicationSettings settings;
  if (const auto path = table.find("health_path")) {
    settings.health_path = read_word(*path);
    if (!settings.health_path.starts_with('/')) path->fail("must begin with /");
  }
  if (const auto name = table.find("tls_name")) settings.tls_name = read_word(*name);
  if (const auto ca = table.find("tls_ca")) {
    if (settings.tls_name.empty()) ca->fail("needs tls_name, the name on the application's certificate");
    settings.tls_ca = ca->text();
  }
  table.finish();
  return settings;
}

}  // namespace

GatewaySettings read_gateway_settings(TomlTable table, const std::vector<Service>& declared) {
  GatewaySettings settings;
  table.read("workers", settings.workers, 1, 256);
  table.read("max_connections", settings.max_connections, 1, 4'000'000);
  table.read("idle_timeout_s", settings.idle_timeout_s, 1, 86'400);
  table.read("application_timeout_s", settings.application_timeout_s, 1, 3600);
  table.read("drain_s", settings.drain_s, 0, 3600);
  if (const auto header = table.find("account_header")) settings.account_header = read_word(*header);
  if (const auto file = table.find("access_log")) settings.access_log = file->text();
  for (const auto& value : table.list("partners")) settings.partners.push_back(value.prefix());
  for (const auto& value : table.list("shown_addresses")) settings.shown_addresses.push_back(value.prefix());
  for (const auto& value : table.list("hidden_addresses"))
    settings.hidden_addresses.push_back(value.address());
  if (const auto value = table.find("service")) {
    TomlTable services(*value);
    for (const Service& service : declared) {
      const auto section = services.find(service.name);
      if (section) settings.services[service.name] = read_application(TomlTable(*section));
    }
    services.finish();
  }
  table.finish();
  return settings;
}

}  // namespace seawall::config

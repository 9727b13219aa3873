#include "config/gateway_settings.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "config/mesh_config.hpp"
#include "config/toml_table.hpp"

namespace seawall::config {
namespace {

constexpr absl::string_view kWithRetryAfter = " with Retry-After";

/// For a value that goes into a request as it is.
std::string read_word(const TomlValue& value) {
  std::string text = value.text();
  if (text.empty() || !std::ranges::all_of(text, absl::ascii_isgraph)) {
    value.fail("must be ASCII text without spaces");
  }
  return text;
}

std::string read_field_name(const TomlValue& value) {
  constexpr absl::string_view kPunctuation = "!#$%&'*+-.^_`|~";
  const auto fits = [&](char c) { return absl::ascii_isalnum(c) || absl::StrContains(kPunctuation, c); };
  std::string name = value.text();
  if (name.empty() || !std::ranges::all_of(name, fits)) {
    value.fail_unless_record(R"(must hold a header's name alone, such as "X-Merchant")");
  }
  return name;
}

/// `taken` has the names of the service's other lists, since a field can play only one part.
std::vector<std::string> read_field_names(const TomlValue& list, std::set<std::string>& taken) {
  std::vector<std::string> names;
  for (const TomlValue& value : list.list()) {
    names.push_back(read_field_name(value));
    if (!taken.insert(absl::AsciiStrToLower(names.back())).second) {
      value.fail(fmt::format("names {}, which this service has named already", names.back()));
    }
  }
  return names;
}

DecliningStatuses read_declining(const TomlValue& list) {
  DecliningStatuses statuses;
  for (const TomlValue& value : list.list()) {
    if (!value.is_text()) {
      statuses.always.push_back(static_cast<int>(value.integer(300, 599)));
      continue;
    }
    const std::string text = value.text();
    absl::string_view number = text;
    const bool has_condition = absl::EndsWithIgnoreCase(text, kWithRetryAfter);
    if (has_condition) number.remove_suffix(kWithRetryAfter.size());
    int status = 0;
    if (!absl::SimpleAtoi(number, &status) || status < 300 || status > 599) {
      value.fail(R"(must hold statuses from 300 to 599, such as 429 or "503 with Retry-After")");
    }
    (has_condition ? statuses.with_retry_after : statuses.always).push_back(status);
  }
  return statuses;
}

Path read_former_client_ca(const TomlValue& value, const Service& service) {
  if (value.is_text() ? value.text().empty() : value.boolean())
    value.fail("must be the file that client_ca named, or false if there was none");
  if (value.is_text() && !service.tls) value.fail("needs the service's certificate and key");
  return value.is_text() ? value.text() : "";
}

KeySettings read_keys(TomlTable& table, const Service& service) {
  KeySettings keys;
  table.read("ledger", keys.ledger);
  table.read("repeat_lost", keys.repeat_lost);
  table.read("stable_certificate_names", keys.stable_certificate_names);
  std::set<std::string> taken;
  if (const auto list = table.find("key_headers")) {
    keys.key_fields = read_field_names(*list, taken);
    if (keys.key_fields.empty()) list->fail("must name a header. To do without keys, set ledger = false");
  }
  if (const auto list = table.find("account_header")) keys.account_fields = read_field_names(*list, taken);
  if (const auto list = table.find("former_account_header")) {
    keys.former_account_fields.emplace();
    // The first release took any word for a header's name, and stored keys under it.
    for (const TomlValue& value : list->list()) keys.former_account_fields->push_back(read_word(value));
  }
  if (const auto name = table.find("former_name")) keys.former_name = read_word(*name);
  if (const auto ca = table.find("former_client_ca"))
    keys.former_client_ca = read_former_client_ca(*ca, service);
  if (const auto list = table.find("varying_headers")) {
    keys.varying_fields = read_field_names(*list, taken);
    for (const std::string& name : keys.varying_fields) {
      if (absl::EqualsIgnoreCase(name, "Authorization") || absl::EqualsIgnoreCase(name, "Cookie")) {
        list->fail(fmt::format("cannot hold {}: anyone who knew a request could then read its answer", name));
      }
    }
  }
  if (const auto list = table.find("credential_headers")) {
    std::set<std::string> named;  // a secret key or an account can be a credential too
    keys.credential_fields = read_field_names(*list, named);
    for (const std::string& name : keys.varying_fields) {
      if (named.contains(absl::AsciiStrToLower(name)))
        list->fail(fmt::format("cannot hold {}, which is in varying_headers and so is not compared", name));
    }
  }
  if (const auto list = table.find("declining_statuses")) keys.declining = read_declining(*list);
  return keys;
}

ApplicationSettings read_passthrough(TomlTable table) {
  ApplicationSettings settings;
  for (const std::string& key : table.keys()) {
    if (key != "max_connections" && key != "max_rps" && key != "proxy_protocol" && key != "idle_timeout_s") {
      table.require(key).fail(
          R"(does not apply with protocol = "tcp", which takes max_connections, max_rps, )"
          "proxy_protocol and idle_timeout_s");
    }
  }
  table.read("max_connections", settings.max_in_flight, 1, 10'000'000);
  table.read("max_rps", settings.max_rps, 1, 10'000'000);
  table.read("proxy_protocol", settings.proxy_protocol);
  if (const auto idle = table.find("idle_timeout_s")) settings.idle_timeout_s = idle->number(1, 30 * 86'400);
  return settings;
}

void read_http2(TomlTable& table, const Service& service, ApplicationSettings& settings) {
  table.read("application_http2", settings.application_http2);
  table.read("http2", settings.http2);
  if (!settings.http2) return;
  if (!service.tls)
    table.require("http2").fail("needs the service's certificate and key, since clients choose it in TLS");
  if (!settings.application_http2 && !settings.expect_continue) {
    table.require("http2").fail(
        "needs application_http2 or expect_continue. A connection's requests stay in order, so each waits "
        "until the application confirms that it has read the one before. count_on_ack cannot show that");
  }
}

ApplicationSettings read_application(TomlTable table, const Service& service, size_t most_gateways) {
  ApplicationSettings settings;
  for (const std::string& key : table.keys()) {
    if (key == "max_connections" || key == "proxy_protocol" || key == "idle_timeout_s")
      table.require(key).fail(R"(applies only to a service with protocol = "tcp")");
  }
  table.read("max_in_flight", settings.max_in_flight, 1, 10'000'000);
  if (settings.max_in_flight > 0 && settings.max_in_flight < most_gateways) {
    table.require("max_in_flight")
        .fail_unless_record(
            fmt::format("must be at least {}, since an origin's gateways divide it", most_gateways));
  }
  table.read("max_rps", settings.max_rps, 1, 10'000'000);
  if (const auto path = table.find("health_path")) {
    settings.health_path = read_word(*path);
    if (!settings.health_path.starts_with('/')) path->fail("must begin with /");
  }
  if (const auto host = table.find("health_host")) {
    if (settings.health_path.empty()) host->fail("needs health_path");
    settings.health_host = read_word(*host);
    if (absl::StrContains(settings.health_host, '/'))
      host->fail("must be a host name, such as api.example.com");
  }
  if (const auto name = table.find("tls_name")) settings.tls_name = read_word(*name);
  if (const auto ca = table.find("tls_ca")) {
    if (settings.tls_name.empty()) ca->fail("needs tls_name, the name on the application's certificate");
    settings.tls_ca = ca->text();
  }
  settings.keys = read_keys(table, service);
  table.read("expect_continue", settings.expect_continue);
  table.read("count_on_ack", settings.count_on_ack);
  read_http2(table, service, settings);
  table.read("hiding", settings.hiding);
  for (const auto& value : table.list("hidden_addresses"))
    settings.hidden_addresses.push_back(value.address());
  for (const auto& value : table.list("shown_addresses")) settings.shown_addresses.push_back(value.prefix());
  table.finish();
  return settings;
}

}  // namespace

GatewaySettings read_gateway_settings(TomlTable table, const std::vector<Service>& declared,
                                      size_t most_gateways) {
  GatewaySettings settings;
  table.read("workers", settings.workers, 1, 256);
  table.read("max_connections", settings.max_connections, 1, 4'000'000);
  table.read("idle_timeout_s", settings.idle_timeout_s, 1, 86'400);
  table.read("application_timeout_s", settings.application_timeout_s, 1, 3600);
  table.read("drain_s", settings.drain_s, 0, 3600);
  if (const auto header = table.find("account_header")) settings.account_header = read_field_name(*header);
  if (const auto file = table.find("access_log")) settings.access_log = file->text();
  for (const auto& value : table.list("partners")) settings.partners.push_back(value.prefix());
  for (const auto& value : table.list("shown_addresses")) settings.shown_addresses.push_back(value.prefix());
  for (const auto& value : table.list("hidden_addresses"))
    settings.hidden_addresses.push_back(value.address());
  if (const auto value = table.find("service")) {
    TomlTable services(*value);
    for (const Service& service : declared) {
      const auto section = services.find(service.name);
      if (!section) continue;
      settings.services[service.name] = service.protocol == Protocol::tcp
                                            ? read_passthrough(TomlTable(*section))
                                            : read_application(TomlTable(*section), service, most_gateways);
    }
    services.finish();
  }
  table.finish();
  return settings;
}

}  // namespace seawall::config

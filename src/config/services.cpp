#include "config/services.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

namespace seawall::config {
namespace {

/// Of all services together. A gateway serves no new client while it takes them up.
constexpr size_t kMaxHosts = 50'000;

/// The last label begins with a letter, so a mistyped address is no name.
bool is_host_name(absl::string_view name) {
  const std::vector<absl::string_view> labels = absl::StrSplit(absl::StripSuffix(name, "."), '.');
  const auto is_label = [](absl::string_view label) {
    return !label.empty() && label.size() <= 63 &&
           std::ranges::all_of(label, [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; });
  };
  return name.size() <= 253 && std::ranges::all_of(labels, is_label) && absl::ascii_isalpha(labels.back()[0]);
}

std::vector<std::string> read_hosts(const TomlValue& list) {
  std::vector<std::string> hosts;
  for (const TomlValue& value : list.list()) {
    std::string host = absl::AsciiStrToLower(value.text());
    if (!is_host_name(absl::StripPrefix(host, "*.")))
      value.fail(
          R"(must hold ASCII names such as "api.example.com" or "*.example.com", with no port or path)");
    if (host.ends_with('.')) host.pop_back();
    hosts.push_back(std::move(host));
  }
  if (hosts.empty()) list.fail("must name a host, or be left out");
  return hosts;
}

/// `hosts` are those of `service`.
void check_sharing(TomlTable& table, const Service& service, const absl::flat_hash_set<std::string>& hosts,
                   const Service& other) {
  const auto refuse = [&](std::string_view reason) {
    table.require("address").fail(fmt::format("and port belong to {} too, {}", other.name, reason));
  };
  if (service.endpoints() != other.endpoints()) refuse("so both need the same addresses");
  if (service.protocol == Protocol::tcp || other.protocol == Protocol::tcp)
    refuse(R"(but a service with protocol = "tcp" needs a port of its own)");
  if (service.tls.has_value() != other.tls.has_value()) refuse("so both need a certificate, or neither");
  if (service.hosts.empty() && other.hosts.empty()) refuse("so one of them needs hosts = [...]");
  for (const std::string& host : other.hosts) {
    if (hosts.contains(host))
      table.require("hosts").fail(fmt::format("names {}, as {} does at the same address", host, other.name));
  }
}

}  // namespace

void read_front(TomlTable& table, Service& service, const std::vector<Service>& earlier, const Path& folder) {
  if (const auto protocol = table.find("protocol"))
    service.protocol = static_cast<Protocol>(protocol->one_of({"http", "tcp"}));
  for (const char* key : {"hosts", "certificate", "key", "client_ca"}) {
    if (const auto value = table.find(key); value && service.protocol == Protocol::tcp)
      value->fail(R"(cannot be used with protocol = "tcp", whose connections the gateway does not open)");
  }
  if (const auto list = table.find("hosts")) service.hosts = read_hosts(*list);
  const auto client_ca = table.find("client_ca");
  if (table.find("certificate") || table.find("key") || client_ca) {
    service.tls = {folder / table.require("certificate").text(), folder / table.require("key").text()};
    if (client_ca) service.tls->client_ca = folder / client_ca->text();
  }
  const absl::flat_hash_set<std::string> hosts(service.hosts.begin(), service.hosts.end());
  size_t count = service.hosts.size();
  for (const Service& other : earlier) {
    count += other.hosts.size();
    if (std::ranges::any_of(service.endpoints(), [&](const Endpoint& one) { return other.is_at(one); }))
      check_sharing(table, service, hosts, other);
  }
  if (count > kMaxHosts)
    table.require("hosts").fail(
        fmt::format("makes {} names in all services, and {} is the most; use wildcards", count, kMaxHosts));
}

Application read_application_address(const TomlValue& value) {
  const std::string text = value.text();
  if (const auto endpoint = Endpoint::parse(text)) return {endpoint->address, endpoint->port};
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits(':', 1));
  int port = 0;
  if (!is_host_name(parts.first) || !absl::SimpleAtoi(parts.second, &port) || port < 1 || port > 65535) {
    value.fail(
        fmt::format("must be an address or a host name with a port, such as 192.0.2.1:8080 or "
                    "pay.internal:8080, not {:?}",
                    text));
  }
  return {absl::AsciiStrToLower(parts.first), static_cast<std::uint16_t>(port)};
}

}  // namespace seawall::config

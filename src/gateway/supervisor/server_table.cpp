#include "gateway/supervisor/server_table.hpp"

#include <spdlog/spdlog.h>

#include <fstream>

#include "base/error.hpp"

namespace seawall::gateway {
namespace {

/// A restart's clients wait meanwhile.
constexpr Duration kPatienceWithNames = 2s;
constexpr std::time_t kSecondsBetweenSaves = 600;

/// Outlasts a restart's wait for transfers.
constexpr Duration kLookAheadLasts = 15min;

std::optional<SavedServers> read(const Path& file) {
  SavedServers saved;
  std::ifstream stream(file, std::ios::binary);
  return stream && saved.ParseFromIstream(&stream) ? std::optional(saved) : std::nullopt;
}

// After a long stop, a name's addresses may have passed to other programs.
Resolver::Names names_in(const std::optional<SavedServers>& saved, Duration greatest_age) {
  Resolver::Names names;
  if (!saved || std::time(nullptr) - greatest_age / 1s > saved->unix_s()) return names;
  for (const SavedServers::Name& name : saved->names()) {
    std::set<IpAddress>& addresses = names[name.name()];
    for (const std::string& text : name.addresses()) {
      if (const auto address = IpAddress::parse(text)) addresses.insert(*address);
    }
  }
  return names;
}

void add_names(SavedServers& saved, const Resolver::Names& names) {
  for (const auto& [text, addresses] : names) {
    SavedServers::Name& name = *saved.add_names();
    name.set_name(text);
    for (const IpAddress& address : addresses) name.add_addresses(address.to_string());
  }
}

Path ahead_of(Path file) {
  return file += "-ahead";
}

}  // namespace

void ServerTable::look_ahead(const config::MeshConfig& mesh, config::NodeId gateway, const Path& file,
                             Duration patience) {
  Resolver resolver;
  resolver.restore(names_in(read(file), kMemory));
  resolver.configure(mesh, gateway, Clock::now());
  resolver.keep_only_new_foreign_names();  // since requests must not go to an outdated address
  if (resolver.has_tried_all()) return;
  const Instant began = Clock::now();
  resolver.poll(began);
  resolver.await_first(began + patience);
  resolver.poll(began);
  SavedServers saved;
  saved.set_unix_s(std::time(nullptr));
  add_names(saved, resolver.names());
  try {
    write_file(ahead_of(file), saved.SerializeAsString(), 0600);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
}

ServerTable::ServerTable(Loop& loop, const std::vector<Path>& files, Resolver::LookUp look_up)
    : resolver_(std::move(look_up)) {
  std::optional<SavedServers> saved;
  for (const Path& file : files) {
    resolver_.restore(names_in(read(ahead_of(file)), kLookAheadLasts));
    if (!saved) saved = read(file);
    files_.emplace_back(loop, file, 0600);
  }
  resolver_.restore(names_in(saved, kMemory));
  if (saved) restore_hosts(*saved);
}

void ServerTable::restore_hosts(const SavedServers& saved) {
  for (const SavedServers::Host& one : saved.hosts()) {
    const auto address = IpAddress::parse(one.address());
    if (!address) continue;
    Host& host = see(*address, one.is_own(), Clock::now());
    for (const SavedServers::Port& port : one.ports()) host.ports[port.number()] = port;
  }
}

void ServerTable::save() {
  SavedServers saved;
  saved.set_unix_s(std::time(nullptr) / kSecondsBetweenSaves * kSecondsBetweenSaves);
  for (const auto& [address, host] : hosts_) {
    SavedServers::Host& one = *saved.add_hosts();
    one.set_address(address.to_string());
    one.set_is_own(host.is_own);
    for (const auto& [number, port] : host.ports) *one.add_ports() = port;
  }
  add_names(saved, resolver_.names());
  const std::string content = saved.SerializeAsString();
  if (std::exchange(saved_, content) == content) return;
  for (StateFile& file : files_) file.save(content);
}

void ServerTable::configure(const config::MeshConfig& mesh, config::NodeId gateway, Instant now) {
  listed_.clear();
  for (const config::Origin& origin : mesh.origins) {
    const bool is_own = origin.name == mesh.find_gateway(gateway)->origin;
    for (const auto& [service, applications] : origin.applications) {
      for (const config::Application& application : applications) listed_.emplace_back(application, is_own);
    }
  }
  resolver_.configure(mesh, gateway, now);
  if (!std::exchange(is_configured_, true)) {
    resolver_.poll(now);
    resolver_.await_first(Clock::now() + kPatienceWithNames);
    resolver_.poll(now);
  }
  see_listed(now);
}

ServerTable::Host& ServerTable::see(const IpAddress& address, bool is_own, Instant now) {
  Host& host = hosts_[address];
  host.last_seen = now;
  host.is_own |= is_own;
  return host;
}

void ServerTable::see_listed(Instant now) {
  Resolver::Names names = resolver_.names();
  for (const auto& [application, is_own] : listed_) {
    const auto* name = std::get_if<std::string>(&application.host);
    for (const IpAddress& address : name != nullptr ? names[*name] : resolver_.addresses(application))
      see(address, is_own, now);
  }
}

bool ServerTable::poll(Instant now) {
  const bool has_moved = resolver_.poll(now);
  see_listed(now);
  const size_t forgotten =
      std::erase_if(hosts_, [&](const auto& entry) { return now - entry.second.last_seen > kMemory; });
  return has_moved || forgotten > 0;
}

void ServerTable::note(const std::vector<proxy::HealthChecks::Finding>& findings,
                       const std::vector<Endpoint>& watched, Instant now) {
  const auto port_of = [&](const Endpoint& server) -> SavedServers::Port& {
    SavedServers::Port& port = see(server.address, true, now).ports[server.port];
    port.set_number(server.port);
    return port;
  };
  for (auto& [address, host] : hosts_) {
    for (auto& [number, port] : host.ports) port.set_may_hold_unread(false);
  }
  for (const Endpoint& server : watched) port_of(server).set_may_hold_unread(true);
  std::map<Endpoint, bool> fails_any;  // several services may share a server
  for (const auto& finding : findings) {
    SavedServers::Port& port = port_of(finding.application);
    if (finding.is_failing) port.set_is_failing(fails_any[finding.application] |= *finding.is_failing);
    if (finding.needs_https) port.set_needs_https(true);
    if (!finding.passed_host.empty() && std::ranges::count(port.passed_hosts(), finding.passed_host) == 0)
      port.add_passed_hosts(finding.passed_host);
  }
  save();
}

std::vector<IpAddress> ServerTable::hidden() const {
  std::vector<IpAddress> addresses;
  addresses.reserve(hosts_.size());
  for (const auto& [address, host] : hosts_) addresses.push_back(address);
  return addresses;
}

std::vector<IpAddress> ServerTable::own() const {
  std::vector<IpAddress> addresses = hidden();
  std::erase_if(addresses, [this](const IpAddress& address) { return !hosts_.at(address).is_own; });
  return addresses;
}

std::vector<Endpoint> ServerTable::watched() const {
  std::vector<Endpoint> servers;
  for (const auto& [address, host] : hosts_) {
    for (const auto& [number, port] : host.ports) {
      if (port.may_hold_unread()) servers.push_back({address, number});
    }
  }
  return servers;
}

proxy::HealthChecks::History ServerTable::history(const Endpoint& server) const {
  const auto host = hosts_.find(server.address);
  if (host == hosts_.end() || !host->second.ports.contains(server.port)) return {};
  const SavedServers::Port& port = host->second.ports.at(server.port);
  return {port.is_failing(), port.needs_https(), {port.passed_hosts().rbegin(), port.passed_hosts().rend()}};
}

}  // namespace seawall::gateway

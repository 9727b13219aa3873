#include "rules/live_clients.hpp"

#include <algorithm>
#include <map>

namespace seawall::rules {
namespace {

/// SYNs, bare ACKs, FINs and requests as ordinary clients send them in both families, by flags and length. A
/// full segment is as long as the tunnel allows, unless its path is narrower or has raised the MSS.
constexpr std::array<std::pair<std::uint8_t, std::uint16_t>, kUsualShapes> kShapes = {{
    {0x02, 52},
    {0x02, 60},
    {0x02, 64},
    {0x02, 72},
    {0x02, 80},
    {0x10, 40},
    {0x10, 52},
    {0x10, 60},
    {0x10, 72},
    {0x10, 1280},
    {0x10, kFullPacketBytes},
    {0x10, 1400},
    {0x10, 1500},
    {0x11, 40},
    {0x11, 52},
    {0x18, 80},
    {0x18, 120},
    {0x18, 200},
    {0x18, 300},
    {0x18, 450},
    {0x18, 600},
    {0x18, 900},
    {0x18, 1200},
    {0x18, kFullPacketBytes},
    {0x18, 1500},
}};

/// Evenly over the upper half, from which systems pick them.
std::uint16_t usual_port(size_t index) {
  return 0x8000 + (2 * index + 1) * 0x4000 / kUsualPorts;
}

/// Up to 24 hops below 64 or 128.
std::uint8_t usual_ttl(size_t index) {
  return (index % 2 == 0 ? 64 : 128) - index / 2;
}

double connections_of(std::span<const LiveClient> clients) {
  double sum = 0;
  for (const LiveClient& client : clients) sum += client.connections;
  return sum;
}

}  // namespace

LiveClients::LiveClients(std::vector<LiveClient> sample, std::vector<std::uint16_t> ports)
    : ports_(std::move(ports)) {
  std::ranges::sort(sample, {}, &LiveClient::address);
  for (const LiveClient& client : sample) {
    if (clients_.empty() || clients_.back().address != client.address) clients_.push_back({client.address});
    clients_.back().connections += client.connections;
  }
}

std::span<const LiveClient> LiveClients::within(const Prefix& prefix) const {
  const auto first = std::ranges::lower_bound(clients_, prefix.address(), {}, &LiveClient::address);
  return {first, std::find_if_not(first, clients_.end(),
                                  [&](const LiveClient& client) { return prefix.contains(client.address); })};
}

std::vector<LiveClient> LiveClients::touched_by(std::span<const Record> changes) const {
  std::vector<bool> touched(clients_.size());
  for (const Record& change : changes) {
    if (change.request) continue;
    for (const LiveClient& client : within(change.rule.match.source))
      touched[&client - clients_.data()] = true;
  }
  std::vector<LiveClient> clients;
  for (size_t i = 0; i < clients_.size(); ++i) {
    if (touched[i]) clients.push_back(clients_[i]);
  }
  return clients;
}

bool LiveClients::stops(const std::vector<Rule>& candidates, PacketFacts packet) const {
  return std::ranges::any_of(ports_, [&](std::uint16_t port) {
    packet.destination_port = port;
    const auto rule = judge(candidates, packet).decided_by;
    if (!rule || rule->action == Action::allow) return false;
    return rule->action == Action::drop || rule->rate_pps < connections_of(within(rule->match.source));
  });
}

/// A port or TTL that no rule looks at is tried once.
Stopped LiveClients::try_usual_packets(const std::vector<Rule>& candidates, const IpAddress& source) const {
  const auto any_rule_has = [&](auto condition) {
    return std::ranges::any_of(
        candidates, [&](const Rule& rule) { return !(rule.match.conditions.*condition).is_any(); });
  };
  const size_t ports = any_rule_has(&Conditions::source_port) ? kUsualPorts : 1;
  const size_t ttls = any_rule_has(&Conditions::ttl) ? kUsualTtls : 1;
  Stopped stopped;
  for (size_t ttl = 0; ttl < ttls; ++ttl) {
    for (size_t port = 0; port < ports; ++port) {
      for (size_t shape = 0; shape < kUsualShapes; ++shape) {
        stopped[ttl][port][shape] = stops(candidates, {.source = source,
                                                       .source_port = usual_port(port),
                                                       .tcp_flags = kShapes[shape].first,
                                                       .length = kShapes[shape].second,
                                                       .ttl = usual_ttl(ttl)});
      }
    }
    if (ports == 1) stopped[ttl].fill(stopped[ttl][0]);
  }
  if (ttls == 1) stopped.fill(stopped[0]);
  return stopped;
}

std::vector<std::shared_ptr<const Stopped>> LiveClients::try_out(std::span<const LiveClient> clients,
                                                                 const Table& table) const {
  std::map<std::vector<Rule>, std::shared_ptr<const Stopped>> tried;
  std::vector<std::shared_ptr<const Stopped>> results;
  for (const LiveClient& client : clients) {
    std::vector<Rule> candidates;
    for (const Record& record : table.covering(client.address)) {
      if (!is_suspended(record, table.protection())) candidates.push_back(record.rule);
    }
    auto& result = tried[candidates];
    if (!result) result = std::make_shared<Stopped>(try_usual_packets(candidates, client.address));
    results.push_back(result);
  }
  return results;
}

double share_cut_off(const Stopped& before, const Stopped& after) {
  size_t worst = 0;
  for (size_t ttl = 0; ttl < kUsualTtls; ++ttl) {
    size_t ports = 0;
    for (size_t port = 0; port < kUsualPorts; ++port)
      ports += (after[ttl][port] & ~before[ttl][port]).any() ? 1 : 0;
    worst = std::max(worst, ports);
  }
  return static_cast<double>(worst) / kUsualPorts;
}

double LiveClients::share(std::span<const LiveClient> clients) const {
  return clients.empty() ? 0 : connections_of(clients) / connections_of(clients_);
}

}  // namespace seawall::rules

#include "rules/live_clients.hpp"

#include <algorithm>
#include <array>

#include "rules/reference_matcher.hpp"

namespace seawall::rules {
namespace {

/// A SYN, a bare ACK and a request, as ordinary clients send them.
constexpr std::array<PacketFacts, 3> kUsualPackets = {{
    {.source_port = 49152, .tcp_flags = 0x02, .length = 60, .ttl = 52},
    {.source_port = 49152, .tcp_flags = 0x10, .length = 52, .ttl = 52},
    {.source_port = 49152, .tcp_flags = 0x18, .length = 600, .ttl = 52},
}};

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
    for (const LiveClient& client : within(change.rule.match.source))
      touched[&client - clients_.data()] = true;
  }
  std::vector<LiveClient> clients;
  for (size_t i = 0; i < clients_.size(); ++i) {
    if (touched[i]) clients.push_back(clients_[i]);
  }
  return clients;
}

bool LiveClients::is_cut_off(const IpAddress& address, const Table& table) const {
  std::vector<Rule> candidates;
  for (const Record& record : table.covering(address)) candidates.push_back(record.rule);
  for (const std::uint16_t port : ports_) {
    for (PacketFacts packet : kUsualPackets) {
      packet.source = address;
      packet.destination_port = port;
      const auto rule = judge(candidates, packet).decided_by;
      if (!rule || rule->action == Action::allow) continue;
      if (rule->action == Action::drop || rule->rate_pps < connections_of(within(rule->match.source)))
        return true;
    }
  }
  return false;
}

std::vector<LiveClient> LiveClients::cut_off(std::span<const LiveClient> clients, const Table& table) const {
  std::vector<LiveClient> found;
  std::ranges::copy_if(clients, std::back_inserter(found),
                       [&](const LiveClient& client) { return is_cut_off(client.address, table); });
  return found;
}

double LiveClients::share(std::span<const LiveClient> clients) const {
  return clients.empty() ? 0 : connections_of(clients) / connections_of(clients_);
}

}  // namespace seawall::rules

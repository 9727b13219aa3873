#include "announce/flowspec.hpp"

#include <fmt/ranges.h>
#include <netinet/icmp6.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>

#include <set>

#include "announce/families.hpp"

namespace seawall::announce {
namespace {

/// BIRD's config reaches the keeper as one message, and BIRD rereads it at every change.
constexpr int kMaxRulesOfSite = 1500;
/// Of the link's capacity. A policer below this would be as good as a drop.
constexpr double kLeastPolicedShare = 0.01;
/// FRR 8.4 ends the session over a field with many comparisons. A range takes two. Ports all count as ranges.
constexpr size_t kComparisonsInRule = 5;
/// Of open ports, so that the closed ones between them take four rules at most.
constexpr size_t kMaxRanges = 7;

using Numbers = std::set<std::uint16_t>;

/// Past kMaxRanges it takes in the narrowest gaps too, which only leaves more open.
Ranges any_of(const Numbers& numbers) {
  Ranges ranges;
  for (const std::uint16_t number : numbers) ranges.push_back({number, number});
  while (ranges.size() > kMaxRanges) {
    size_t at = 1;
    const auto gap_before = [&](size_t i) { return ranges[i].first - ranges[i - 1].last; };
    for (size_t i = 2; i < ranges.size(); ++i) at = gap_before(i) < gap_before(at) ? i : at;
    ranges[at - 1].last = ranges[at].last;
    ranges.erase(ranges.begin() + at);
  }
  return ranges;
}

Ranges all_but(const Numbers& numbers, std::uint16_t highest) {
  Ranges ranges;
  int next = 0;
  const auto add_up_to = [&](int last) {
    if (next <= last) ranges.push_back({static_cast<std::uint16_t>(next), static_cast<std::uint16_t>(last)});
  };
  for (const Range open : any_of(numbers)) {
    add_up_to(open.first - 1);
    next = open.last + 1;
  }
  add_up_to(highest);
  return ranges;
}

/// Each of our prefixes that no other contains, with the ports of its services.
std::map<Prefix, Numbers> open_ports(const config::MeshConfig& mesh) {
  std::map<Prefix, Numbers> open;
  for (const Prefix& prefix : mesh.prefixes) {
    const auto is_wider = [&](const Prefix& other) { return other != prefix && other.contains(prefix); };
    if (std::ranges::any_of(mesh.prefixes, is_wider)) continue;
    Numbers& ports = open[prefix];
    for (const Endpoint& endpoint : mesh.endpoints()) {
      if (prefix.contains(endpoint.address)) ports.insert(endpoint.port);
    }
  }
  return open;
}

std::set<Prefix> first_of(const std::vector<Prefix>& prefixes, Families families, size_t count) {
  std::set<Prefix> first;
  for (const Prefix& prefix : prefixes) {
    if (first.size() < count && (family_of(prefix.address()) & families) != 0) first.insert(prefix);
  }
  return first;
}

}  // namespace

std::string to_string(const Ranges& ranges) {
  std::vector<std::string> parts;
  for (const auto [first, last] : ranges)
    parts.push_back(first == last ? std::to_string(first) : fmt::format("{}..{}", first, last));
  return fmt::to_string(fmt::join(parts, ", "));
}

RuleCounts count_rules(const config::MeshConfig& mesh) {
  std::map<Families, int> serving;
  for (const auto& [prefix, ports] : open_ports(mesh))
    serving[family_of(prefix.address())] += ports.empty() ? 0 : 1;
  return {.junk = static_cast<int>(junk_rules(mesh).size()),
          .known_client = std::max({1, serving[kIpv4], serving[kIpv6]}),
          .rest = std::max(1, serving[kIpv4] + serving[kIpv6])};
}

int rule_budget(const config::Site& site, const config::Neighbour& neighbour) {
  const auto takers =
      std::ranges::count_if(site.neighbours, [](const auto& one) { return one.bgp.flowspec_rules > 0; });
  return std::min(static_cast<int>(neighbour.bgp.flowspec_rules),
                  kMaxRulesOfSite / std::max(1, static_cast<int>(takers)));
}

std::vector<FlowRule> junk_rules(const config::MeshConfig& mesh) {
  std::vector<FlowRule> rules;
  for (const auto& [prefix, ports] : open_ports(mesh)) {
    const bool is_v4 = prefix.address().is_v4();
    const Numbers icmp = {is_v4 ? std::uint16_t{IPPROTO_ICMP} : std::uint16_t{IPPROTO_ICMPV6}};
    const Numbers useful = {*icmp.begin(), IPPROTO_TCP};
    const std::uint16_t too_big = is_v4 ? ICMP_DEST_UNREACH : ICMP6_PACKET_TOO_BIG;
    const auto add = [&](FlowRule rule, Ranges FlowRule::* field, const Ranges& ranges) {
      rule.destination = prefix;
      for (size_t used = kComparisonsInRule; const Range range : ranges) {
        const size_t needed = range.first == range.last && field != &FlowRule::ports ? 1 : 2;
        used += needed;
        if (used > kComparisonsInRule) {
          rules.push_back(rule);
          used = needed;
        }
        (rules.back().*field).push_back(range);
      }
    };
    add({}, &FlowRule::protocols, all_but(useful, UINT8_MAX));
    // Naming both protocols also sorts this before the policer, which matches a first fragment too.
    add({.only_fragments = true}, &FlowRule::protocols, any_of(useful));
    add({.protocols = any_of(icmp)}, &FlowRule::icmp_types, all_but({too_big}, UINT8_MAX));
    if (is_v4)
      add({.protocols = any_of(icmp)}, &FlowRule::icmp_codes, all_but({ICMP_FRAG_NEEDED}, UINT8_MAX));
    add({.protocols = any_of({IPPROTO_TCP})}, &FlowRule::ports, all_but(ports, UINT16_MAX));
  }
  return rules;
}

std::vector<FlowRule> flow_rules(const config::MeshConfig& mesh, const config::Site& site,
                                 const config::Neighbour& neighbour, const UpstreamFilter& filter) {
  const RuleCounts counts = count_rules(mesh);
  const int budget = rule_budget(site, neighbour);
  std::vector<FlowRule> rules;
  if (filter.drop_junk && counts.junk <= budget) rules = junk_rules(mesh);
  const int room = budget - static_cast<int>(rules.size()) - counts.rest;
  const double capacity_bps =
      1e9 * (neighbour.capacity_gbps > 0 ? neighbour.capacity_gbps : site.capacity_gbps);
  if (!filter.rest_bps || !(*filter.rest_bps < std::numeric_limits<float>::max()) ||
      room < counts.known_client)
    return rules;

  const auto bytes_per_s =
      static_cast<float>(std::max(*filter.rest_bps, kLeastPolicedShare * capacity_bps) / 8);
  const std::set<Prefix> clients =
      first_of(filter.known_clients, families_of(mesh.prefixes), room / counts.known_client);
  const Ranges tcp = any_of({IPPROTO_TCP});
  for (const auto& [prefix, ports] : open_ports(mesh)) {
    if (ports.empty()) continue;
    // The policer sorts last: after these, which have a source, and after the rules that name ports.
    for (const Prefix& client : clients) {
      if (family_of(client.address()) != family_of(prefix.address())) continue;
      rules.push_back(
          {.destination = prefix, .source = client, .protocols = tcp, .bytes_per_s = std::nullopt});
    }
    rules.push_back({.destination = prefix, .protocols = tcp, .bytes_per_s = bytes_per_s});
  }
  return rules;
}

}  // namespace seawall::announce

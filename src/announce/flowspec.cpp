#include "announce/flowspec.hpp"

#include <fmt/ranges.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>

#include <set>

namespace seawall::announce {
namespace {

/// BIRD's config reaches the keeper as one message, and the kernel takes about 200 KB.
constexpr int kMaxRulesOfSite = 1500;
/// Of the link's capacity. A policer below this would be as good as a drop.
constexpr double kLeastPolicedShare = 0.01;
/// FRR 8.4 ends the session over a field with many comparisons. It has room for five, and a range takes two.
constexpr size_t kRangesInRule = 2;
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
    for (const config::Service& service : mesh.services) {
      if (prefix.contains(service.endpoint.address)) ports.insert(service.endpoint.port);
    }
  }
  return open;
}

std::set<Prefix> first_ipv4(const std::vector<Prefix>& prefixes, size_t count) {
  std::set<Prefix> first;
  for (const Prefix& prefix : prefixes) {
    if (first.size() < count && prefix.address().is_v4()) first.insert(prefix);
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
  const auto serving =
      std::ranges::count_if(open_ports(mesh), [](const auto& entry) { return !entry.second.empty(); });
  const int each = std::max(1, static_cast<int>(serving));
  return {.junk = static_cast<int>(junk_rules(mesh).size()), .known_client = each, .rest = each};
}

int rule_budget(const config::Site& site, const config::Neighbour& neighbour) {
  const auto takers =
      std::ranges::count_if(site.neighbours, [](const auto& one) { return one.bgp.flowspec_rules > 0; });
  return std::min(static_cast<int>(neighbour.bgp.flowspec_rules),
                  kMaxRulesOfSite / std::max(1, static_cast<int>(takers)));
}

std::vector<FlowRule> junk_rules(const config::MeshConfig& mesh) {
  const Numbers useful = {IPPROTO_ICMP, IPPROTO_TCP};
  const Ranges icmp = any_of({IPPROTO_ICMP});
  std::vector<FlowRule> rules;
  for (const auto& [prefix, ports] : open_ports(mesh)) {
    rules.insert(
        rules.end(),
        {{.destination = prefix, .protocols = all_but(useful, UINT8_MAX)},
         // Naming both protocols also sorts this before the policer, which matches a first fragment too.
         {.destination = prefix, .protocols = any_of(useful), .only_fragments = true},
         {.destination = prefix, .protocols = icmp, .icmp_types = all_but({ICMP_DEST_UNREACH}, UINT8_MAX)},
         {.destination = prefix, .protocols = icmp, .icmp_codes = all_but({ICMP_FRAG_NEEDED}, UINT8_MAX)}});
    for (size_t count = 0; const Range closed : all_but(ports, UINT16_MAX)) {
      if (count++ % kRangesInRule == 0)
        rules.push_back({.destination = prefix, .protocols = any_of({IPPROTO_TCP})});
      rules.back().ports.push_back(closed);
    }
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
  const std::set<Prefix> clients = first_ipv4(filter.known_clients, room / counts.known_client);
  const Ranges tcp = any_of({IPPROTO_TCP});
  for (const auto& [prefix, ports] : open_ports(mesh)) {
    if (ports.empty()) continue;
    // The policer sorts last: after these, which have a source, and after the rules that name ports.
    for (const Prefix& client : clients)
      rules.push_back(
          {.destination = prefix, .source = client, .protocols = tcp, .bytes_per_s = std::nullopt});
    rules.push_back({.destination = prefix, .protocols = tcp, .bytes_per_s = bytes_per_s});
  }
  return rules;
}

}  // namespace seawall::announce

#include "rules/reference_matcher.hpp"

#include <algorithm>
#include <tuple>

namespace seawall::rules {

bool matches(const Match& match, const PacketFacts& packet) {
  const Conditions& wanted = match.conditions;
  const bool is_tcp = packet.has_transport_header && packet.protocol == kTcp;
  const bool has_ports = is_tcp || (packet.has_transport_header && packet.protocol == kUdp);
  const auto port_holds = [&](Range<std::uint16_t> range, std::uint16_t port) {
    return range.is_any() || (has_ports && range.contains(port));
  };
  const bool flags_hold = wanted.tcp_flags_mask == 0 ||
                          (is_tcp && (packet.tcp_flags & wanted.tcp_flags_mask) == wanted.tcp_flags);
  const bool fragments_hold =
      wanted.fragments == Fragments::any || (wanted.fragments == Fragments::only) == packet.is_fragment;
  return match.source.contains(packet.source) && wanted.protocol.contains(packet.protocol) &&
         port_holds(wanted.source_port, packet.source_port) &&
         port_holds(wanted.destination_port, packet.destination_port) &&
         wanted.length.contains(packet.length) && wanted.ttl.contains(packet.ttl) && flags_hold &&
         fragments_hold;
}

bool precedes(const Rule& first, const Rule& second) {
  const auto rank = [](const Rule& rule) {
    return std::tuple(-rule.match.source.length(), rule.match.conditions.is_any(), rule.action, rule.rate_pps,
                      rule.match.conditions);
  };
  return rank(first) < rank(second);
}

Outcome judge(std::vector<Rule> candidates, const PacketFacts& packet) {
  std::erase_if(candidates, [&](const Rule& rule) { return !matches(rule.match, packet); });
  std::ranges::sort(candidates, precedes);
  Outcome outcome;
  for (const Rule& rule : candidates) {
    if (rule.action != Action::count) {
      outcome.decided_by = rule;
      break;
    }
    outcome.counted_by.push_back(rule);
  }
  return outcome;
}

void ReferenceMatcher::apply(const Change& change) {
  if (change.remove) {
    rules_.erase(change.rule.match);
  } else {
    rules_[change.rule.match] = change.rule;
  }
}

Outcome ReferenceMatcher::judge(const PacketFacts& packet) const {
  std::vector<Rule> candidates;
  for (const auto& [match, rule] : rules_) {
    if (match.source.contains(packet.source)) candidates.push_back(rule);
  }
  return rules::judge(std::move(candidates), packet);
}

}  // namespace seawall::rules

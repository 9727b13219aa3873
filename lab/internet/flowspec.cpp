#include "lab/internet/flowspec.hpp"

#include <algorithm>
#include <cmath>

namespace seawall::internet {

Flowspec::Flowspec(const Topology& topology, size_t max_rules)
    : topology_(topology), max_rules_(max_rules), links_(topology.links.size()) {}

void Flowspec::ask(LinkIndex link, FlowspecRules rules, double now_s) {
  const std::optional<double> delay_s = topology_.networks[topology_.links[link].neighbour].flowspec_delay_s;
  Session& session = links_[link];
  if (!delay_s || !topology_.links[link].transit || rules == session.asked) return;
  session.asked = std::move(rules);
  session.pending.emplace_back(now_s + *delay_s,
                               session.asked.count() <= max_rules_ ? session.asked : FlowspecRules{});
}

void Flowspec::advance(double now_s) {
  for (Session& session : links_) {
    for (; !session.pending.empty() && session.pending.front().first <= now_s; session.pending.pop_front())
      enforce(session, std::move(session.pending.front().second));
  }
}

void Flowspec::enforce(Session& session, FlowspecRules rules) const {
  session.in_force = std::move(rules);
  session.passed_shares.clear();
  session.passed_clients = 0;
  for (const Prefix& prefix : session.in_force.passed) {
    const std::optional<NetworkIndex> first = topology_.network_of(prefix.address());
    for (NetworkIndex index = first.value_or(UINT32_MAX); index < topology_.networks.size(); ++index) {
      const Network& network = topology_.networks[index];
      if (index != first && !prefix.contains(network.prefix)) break;
      double& share = session.passed_shares[index];
      const double added = std::min(1 - share, std::exp2(network.prefix.length() - prefix.length()));
      share += added;
      session.passed_clients += added * network.client_share;
    }
  }
}

double Flowspec::passed_share(LinkIndex link, NetworkIndex network) const {
  const auto found = links_[link].passed_shares.find(network);
  return found == links_[link].passed_shares.end() ? 0 : found->second;
}

double Flowspec::passed_share(LinkIndex link, const AttackSource& source) const {
  return source.forges ? links_[link].passed_clients : passed_share(link, source.network);
}

void Ingress::Classes::add(Rate rate, double passed_share) {
  passed += rate * passed_share;
  rest += rate * (1 - passed_share);
}

Rate Ingress::Classes::after(double rest_pass) const {
  return rest * rest_pass += passed;
}

void Ingress::add_flood(LinkIndex link, const AttackSource& source, Rate rate, Rate junk) {
  const bool drops = flowspec_.in_force(link).drop_junk;
  const double passed_share = flowspec_.passed_share(link, source);
  links_[link].all.add(drops ? rate - junk : rate, passed_share);
  if (!drops) links_[link].junk.add(junk, passed_share);
}

void Ingress::add_clean(LinkIndex link, NetworkIndex network, Rate rate) {
  links_[link].all.add(rate, flowspec_.passed_share(link, network));
}

double Ingress::rest_pass(LinkIndex link) const {
  const std::optional<double> limit = flowspec_.in_force(link).rest_bps;
  const double rest = links_[link].all.rest.bits_per_s;
  return limit && rest > *limit ? *limit / rest : 1;
}

std::vector<Rate> Ingress::policed(Classes Sums::* part) const {
  std::vector<Rate> rates(links_.size());
  for (LinkIndex link = 0; link < rates.size(); ++link)
    rates[link] = (links_[link].*part).after(rest_pass(link));
  return rates;
}

std::vector<Rate> Ingress::offered() const {
  return policed(&Sums::all);
}

std::vector<Rate> Ingress::junk() const {
  return policed(&Sums::junk);
}

double Ingress::pass(LinkIndex link, NetworkIndex network) const {
  return std::lerp(rest_pass(link), 1.0, flowspec_.passed_share(link, network));
}

}  // namespace seawall::internet

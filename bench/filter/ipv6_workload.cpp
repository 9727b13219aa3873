#include "bench/filter/ipv6_workload.hpp"

#include "tests/filter/example_site.hpp"

namespace seawall::bench {
namespace {

constexpr size_t kProviders = 150'000;
/// What the IPv4 rules cover of that family's addresses.
constexpr double kBlockedShare = 0.13;

int draw_length(Random& random) {
  const double draw = random.uniform();
  if (draw < 0.001) return 29 + static_cast<int>(random.below(4));
  if (draw < 0.04) return 33 + static_cast<int>(random.below(15));
  if (draw < 0.54) return 48;
  if (draw < 0.6) return 49 + static_cast<int>(random.below(15));
  return draw < 0.85 ? 64 : 128;
}

}  // namespace

Ipv6Workload::Ipv6Workload(uint64_t seed) : random_(seed) {
  constexpr std::array<uint32_t, 4> kRegistries = {0x24000000, 0x26000000, 0x28000000, 0x2a000000};
  while (providers_.size() < kProviders)
    providers_.push_back(kRegistries[random_.below(kRegistries.size())] | random_.below(1 << 20));
  while (rules_.size() < kRules) {
    const Prefix source(ip_address_of(draw_source()), draw_length(random_));
    if (blocked_.insert(source).second) rules_.push_back({{{source}}});
  }
}

packet::Address Ipv6Workload::draw_source() {
  return {uint64_t{providers_[random_.below(providers_.size())]} << 32 | random_() >> 32, random_()};
}

bool Ipv6Workload::is_blocked(const packet::Address& source) const {
  const IpAddress address = ip_address_of(source);
  for (int length = 29; length <= 64; ++length) {
    if (blocked_.contains(Prefix(address, length))) return true;
  }
  return blocked_.contains(Prefix(address, 128));
}

Flood Ipv6Workload::flood(Mix mix) {
  const auto draw_flow = [this]() -> packet::Flow {
    const packet::Address source =
        random_.chance(kBlockedShare)
            ? packet::address_of(rules_[random_.below(rules_.size())].rule.match.source.address())
            : draw_source();
    return {source, filter::example::kService6, static_cast<uint16_t>(random_()), 443};
  };
  return make_flood(random_, mix, draw_flow,
                    [this](const packet::Flow& flow) { return is_blocked(flow.client); });
}

void Ipv6Workload::fill(filter::Tables& tables) {
  Workload::open(tables);
  commit(tables, rules_);
  for (uint32_t i = 0; i < kFlows; ++i)
    tables.add_flow({draw_source(), filter::example::kService6, static_cast<uint16_t>(random_()), 443});
}

}  // namespace seawall::bench

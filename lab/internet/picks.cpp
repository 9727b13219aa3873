#include "lab/internet/picks.hpp"

#include <numeric>

#include "lab/internet/weighted.hpp"

namespace seawall::internet {

using scenario::NodeKind;
using scenario::Pick;

Random random_for_event(std::uint64_t seed, size_t number) {
  return Random(seed, "event " + std::to_string(number));
}

std::vector<int> pick_nodes(const scenario::Target& target, const scenario::Scenario& scenario,
                            const Topology& topology, int leader,
                            const std::function<double(int index)>& score, Random& random) {
  if (target.kind == NodeKind::machine && target.pick != Pick::index) {
    // The pick names sites, and the same machine of each is taken.
    const int each = scenario.sites.machines;
    const auto machine_at = [each, place = static_cast<int>(random.below(each))](int site) {
      return site * each + place;
    };
    scenario::Target sites = target;
    sites.kind = NodeKind::site;
    std::vector<int> picked = pick_nodes(
        sites, scenario, topology, leader, [&](int site) { return score(machine_at(site)); }, random);
    std::ranges::transform(picked, picked.begin(), machine_at);
    return picked;
  }
  const auto region_of = [&](int index) {
    if (target.kind == NodeKind::site) return topology.sites[index].region;
    return scenario.origins.region_of(target.kind == NodeKind::gateway ? index / scenario.origins.gateways
                                                                       : index);
  };
  std::vector<int> indexes(scenario.count_of(target.kind));
  std::iota(indexes.begin(), indexes.end(), 0);
  switch (target.pick) {
    case Pick::index:
      return {target.index};
    case Pick::leader:
      return {leader};
    case Pick::region:
      std::erase_if(indexes, [&](int index) { return region_of(index) != target.region; });
      return indexes;
    case Pick::all:
      return indexes;
    case Pick::random:
      shuffle(indexes, random);
      break;
    case Pick::busiest:
    case Pick::hottest:
      std::ranges::sort(indexes, {}, [&](int index) { return std::pair(-score(index), index); });
      break;
  }
  indexes.resize(target.count);
  return indexes;
}

}  // namespace seawall::internet

#include "lab/world/wire/backhaul.hpp"

#include "lab/internet/geography.hpp"

namespace seawall::lab::world {
namespace {

bool in_one_origin(const Station& a, const Station& b) {
  return a.origin >= 0 && a.origin == b.origin;
}

BackhaulPath healthy_path(const Layout& layout, const Station& from, const Station& to) {
  if (in_one_origin(from, to)) return {};
  const bool real_distance = layout.placement.real_delay && from.machine != to.machine;
  return {real_distance ? Duration() : internet::one_way_delay(from.location, to.location),
          from.is_node() && to.is_node() ? 1 - layout.scenario.sites.backhaul_loss : 1};
}

}  // namespace

Backhaul make_backhaul(const Layout& layout, const Impairments& impairments) {
  const auto& stations = layout.stations();
  Backhaul backhaul(stations.size());
  for (StationIndex from = 0; from < stations.size(); ++from) {
    for (StationIndex to = 0; to < stations.size(); ++to) {
      BackhaulPath path = healthy_path(layout, stations[from], stations[to]);
      for (const auto& [event, impairment] : impairments) {
        const auto lies_on = [&](StationIndex a, StationIndex b) {
          return impairment.from.contains(a) && impairment.to.contains(b);
        };
        if (!lies_on(from, to) && !(impairment.both_ways && lies_on(to, from))) continue;
        if (impairment.spares_origins && in_one_origin(stations[from], stations[to])) continue;
        path.pass *= 1 - impairment.loss;
        path.delay += impairment.delay;
      }
      backhaul[from].push_back(path);
    }
  }
  return backhaul;
}

}  // namespace seawall::lab::world

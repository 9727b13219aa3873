#include "lab/model/mesh.hpp"

#include "lab/internet/public_map.hpp"

namespace seawall::model {

std::vector<config::Site> configured_sites(const internet::Topology& topology, std::uint32_t flowspec_rules) {
  std::vector<config::Site> sites;
  for (const internet::Site& from : topology.sites) {
    config::Site& site = sites.emplace_back();
    site.name = from.name;
    site.location = from.location;
    site.capacity_gbps = from.capacity_gbps;
    site.capacity_mpps = from.capacity_mpps;
    for (const internet::LinkIndex index : from.links) {
      const internet::Link& link = topology.links[index];
      site.neighbours.push_back(
          {.name = link.name,
           .asn = topology.networks[link.neighbour].asn,
           .relation = link.transit ? config::Relation::transit : config::Relation::peer,
           .capacity_gbps = link.capacity_gbps,
           .bgp = {.flowspec_rules = link.transit ? flowspec_rules : 0}});
    }
  }
  return sites;
}

steering::Atlas public_atlas(const internet::Topology& topology, const scenario::Scenario& scenario) {
  return {asmap::Graph(internet::public_links(topology, scenario.internet.map_error, scenario.seed)),
          asmap::parse_prefix_table(internet::public_prefixes(topology), "the public prefixes")};
}

}  // namespace seawall::model

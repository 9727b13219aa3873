#include "lab/internet/links.hpp"

namespace seawall::internet {

Links::Links(const Topology& topology, std::vector<Rate> offered_by_link,
             const std::vector<double>& machine_shares)
    : offered(std::move(offered_by_link)), pass(offered.size()) {
  for (const Site& site : topology.sites) {
    const double mpps =
        site.capacity_mpps * (machine_shares.empty() ? 1 : machine_shares[utilisation.size()]);
    const auto fullness = [&](Rate rate) {
      return std::max(rate.bits_per_s / (site.capacity_gbps * 1e9), rate.packets_per_s / (mpps * 1e6));
    };
    Rate all;
    Rate past_links;
    for (const LinkIndex link : site.links) {
      pass[link] = 1 / std::max(1.0, offered[link].bits_per_s / (topology.links[link].capacity_gbps * 1e9));
      all += offered[link];
      past_links += offered[link] * pass[link];
    }
    for (const LinkIndex link : site.links) pass[link] /= std::max(1.0, fullness(past_links));
    utilisation.push_back(fullness(all));
  }
}

}  // namespace seawall::internet

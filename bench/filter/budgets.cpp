// The filter's fixed tables and default limits at the largest site's 67 million packets a second.
#include <ranges>

#include "bench/filter/parts.hpp"
#include "filter/strain.hpp"
#include "tests/filter/busy_site.hpp"

namespace seawall::bench {
namespace {

using filter::BusySite;
using filter::Verdict;
namespace example = filter::example;

constexpr double kFloodPerS = kFullSize.packets_per_s;
/// The whole mesh's, as if one site had them all.
constexpr double kConnectionsPerS = 13'000;

std::vector<uint32_t> draw_addresses(size_t count) {
  Random random(count, "addresses");
  std::vector<uint32_t> addresses(count);
  for (uint32_t& address : addresses) address = filter::draw_client(random);
  return addresses;
}

BusySite::DrawAddress in_networks_of(std::vector<uint32_t> addresses) {
  return [addresses = std::move(addresses)](Random& random) {
    return addresses[random.below(addresses.size())] ^ (random() & 0xff);
  };
}

void measure_meters(Figures& figures) {
  const auto spread = BusySite(kFullSize, 4).run({kFloodPerS}, {kConnectionsPerS}, 2s);
  figures.at_least("67 M SYNs/s from everywhere at one machine of 4: % of clients answered at once",
                   spread.percent_answered(1), 99.9);

  BusySite site(kFullSize);
  const BusySite::Flood flood = {kFloodPerS, in_networks_of(draw_addresses(12'000))};
  site.run(flood, {}, 1s);
  const auto aimed = site.run(flood, {kConnectionsPerS}, 900ms);
  figures.at_least("67 M SYNs/s from 12,000 networks: % of other clients answered at once",
                   aimed.percent_answered(1), 99.8);
  figures.at_most("the same: most answers to one of those networks in a second",
                  std::ranges::max(aimed.reflected | std::views::values), 4000);
}

void measure_carrier_nat(Figures& figures) {
  const auto outcome =
      BusySite(kFullSize).run({}, {kConnectionsPerS, in_networks_of({example::kClient})}, 10s);
  figures.at_least("13,000 connections/s from one /24: % answered at once", outcome.percent_answered(1),
                   99.9);
  figures.at_most("the same: % of first segments lost", outcome.percent_segments_lost(), 1);
}

void measure_repeated_syns(Figures& figures) {
  const auto clients = in_networks_of(draw_addresses(12));
  BusySite site(kFullSize);
  site.run({kFloodPerS, clients}, {}, 1500ms);
  const auto outcome = site.run({kFloodPerS, clients}, {kConnectionsPerS, clients}, 500ms, 3);
  figures.at_least("67 M SYNs/s in the names of the clients: % answered after 1 s",
                   outcome.percent_answered(2), 80);
  figures.at_least("the same: % answered after 3 s", outcome.percent_answered(3), 95);
}

void measure_strain(Figures& figures) {
  BusySite site(kFullSize);
  const std::vector<uint32_t> bots = draw_addresses(20'000);
  for (const uint32_t bot : bots)
    site.tables().add_flow({bot, example::kService, example::kFlow.client_port, 443});
  site.tables().halve_source_limit(filter::Strain::kMostHalvings);
  const BusySite::Flood flood = {kFloodPerS, [&](Random& random) { return bots[random.below(bots.size())]; },
                                 example::segment(example::kFlow), true};
  const auto outcome = site.run(flood, {kConnectionsPerS}, 1s);
  figures.at_most("67 M packets/s on 20,000 bots' connections: % of other clients' segments lost",
                  outcome.percent_segments_lost(), 1);
}

void measure_forged_cookies(Workload& workload, Figures& figures) {
  BusySite site(kFullSize);
  for (const packet::Flow& flow : workload.flows()) site.tables().add_flow(flow);
  const auto outcome =
      site.run({.packets_per_s = kFloodPerS, .model = example::final_ack()}, {kConnectionsPerS}, 1900ms);
  figures.at_most("67 M guesses/s at a cookie: forged handshakes a second",
                  outcome.flood_with(Verdict::handshake) / 2.0, 50);
  figures.at_most("the same: % of clients' first segments lost", outcome.percent_segments_lost(), 1);
}

void measure_host(Figures& figures) {
  BusySite site(kFullSize);
  const BusySite::Flood flood = {.packets_per_s = kFloodPerS,
                                 .model = example::syn({0, example::kHost, 1, 22})};
  site.run(flood, {}, {});
  figures.at_most("67 M packets/s at the SSH port: thousands a second that reach the kernel",
                  site.run(flood, {}, 900ms).flood_with(Verdict::host) / 1e3, 250);
}

}  // namespace

void measure_budgets(Workload& workload, Figures& figures) {
  measure_meters(figures);
  measure_carrier_nat(figures);
  measure_repeated_syns(figures);
  measure_strain(figures);
  measure_forged_cookies(workload, figures);
  measure_host(figures);
}

}  // namespace seawall::bench

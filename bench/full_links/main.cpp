// What full links cost at the mission's real size, on virtual time.
#include "bench/figures.hpp"
#include "tests/flows/crowd.hpp"
#include "tests/flows/turnover.hpp"

namespace seawall::flows {
namespace {

constexpr std::uint32_t kFlows = 670'000;
constexpr std::uint32_t kShards = 42;
constexpr double kGateways = 6;
constexpr Duration kHalf = 15s;

/// Two in five of a gateway's connections are behind links that lose 85%, routes move 15% unseen, and clients
/// wait 10 s. The shards run one after another.
void watch_stalls(bench::Figures& figures) {
  double requests = 0;
  double answered = 0;
  Duration busy{};
  std::array<double, Crowd::kSites> packets{};
  for (std::uint32_t shard = 0; shard < kShards; ++shard) {
    Crowd crowd({.flows = kFlows / kShards + 1, .seed = shard});
    crowd.run(kHalf);
    crowd.shift(0.15);
    crowd.run(kHalf);
    requests += static_cast<double>(crowd.counts.requests());
    answered += static_cast<double>(crowd.counts.answered);
    busy += crowd.time_in_watch;
    for (size_t site = 0; site < Crowd::kSites; ++site)
      packets.at(site) += static_cast<double>(crowd.counts.packets_out.at(site));
  }
  const double seconds = to_seconds(2 * kHalf);
  figures.at_least("answered_behind_full_links_percent", 100 * answered / requests, 98);
  Crowd patient({.loss = 0.99, .shows_gaps = true, .timeout = 80s});
  patient.run(2min);
  figures.at_most("hung_behind_full_links", patient.counts.hung, 0);
  figures.at_most("stall_watch_cores", to_seconds(busy) / seconds, 1);
  figures.at_most("stall_packets_at_busiest_site_per_s", kGateways * std::ranges::max(packets) / seconds,
                  200'000);
}

void turn_over(bench::Figures& figures) {
  Turnover turnover({});
  turnover.run(15min);
  figures.at_most("refused_for_closed_flows", turnover.counts.refused, 0);
  figures.at_most("most_flows_with_4_million_open", turnover.counts.most_flows, Turnover::Settings().table);
  figures.at_most("reopened_by_replay", turnover.counts.reopened, 0);
  fmt::print(stderr, "of {} replays\n", turnover.counts.replays);
}

}  // namespace
}  // namespace seawall::flows

int main() {
  seawall::bench::Figures figures;
  seawall::flows::watch_stalls(figures);
  seawall::flows::turn_over(figures);
  figures.print();
}

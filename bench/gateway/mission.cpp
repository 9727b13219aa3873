// Figures that are taken at the most that a contender carries.
#include "bench/gateway/contest.hpp"

namespace seawall::bench {
namespace {

Step limit_of(const Shape& shape, const Contender& contender) {
  return Trial(shape, contender).find_limit();
}

struct AtLimit {
  AtLimit(const Shape& shape, const Contender& contender, const std::set<std::string>& wanted) {
    limit = limit_of(shape, contender);
    if (!wanted.contains("latency") && !wanted.contains("overload")) return;
    // Afresh, since the search has overloaded it, and the clients that it shed would still be coming back.
    Trial trial(shape, contender);
    const double peak = limit.tally.rate();
    if (wanted.contains("latency")) p99_ms = trial.offer(0.7 * peak).tally.wait_p99_ms;
    if (!wanted.contains("overload")) return;
    trial.offer(2 * peak);  // queues hide an overload at first
    share_of_peak = trial.go_on_for(5 * shape.spell).tally.rate() / peak;
  }

  Step limit;
  double p99_ms = 0;
  double share_of_peak = 0;
};

}  // namespace

void compare_at_limit(Figures& figures, const Options& options, const std::set<std::string>& wanted) {
  const Shape shape(options, Shape::usual_cores(options));
  const AtLimit nginx(shape, Contender::alone(Peer::nginx), wanted);
  const AtLimit ours(shape, Contender::seawall(options), wanted);
  if (wanted.contains("cost")) {
    figures.at_least("mission shape: keyed requests/s a gateway core", ours.limit.tally.rate() / shape.cores,
                     120'000 / 18.0);
    figures.at_most("mission shape: CPU a request, times nginx alone",
                    origin_cpu_us(ours.limit) / origin_cpu_us(nginx.limit), 1.25);
  }
  if (wanted.contains("latency")) {
    figures.at_most(
        fmt::format("mission shape: p99 in ms beyond the claim, at 70% load (nginx: {:.1f})", nginx.p99_ms),
        ours.p99_ms - (options.keyed ? to_milliseconds(kClaimRoundTrip) : 0), 25);
  }
  if (wanted.contains("overload")) {
    figures.at_least(
        fmt::format("mission shape: share of the peak answered at twice the load (nginx: {:.2f})",
                    nginx.share_of_peak),
        ours.share_of_peak, 0.9);
  }
}

void compare_other_peers(Figures& figures, const Options& options) {
  const Shape shape(options, Shape::usual_cores(options));
  const double ours = origin_cpu_us(limit_of(shape, Contender::seawall(options)));
  for (const auto& [peer, target] : {std::pair(Contender::alone(Peer::haproxy), 1.25),
                                     std::pair(Contender::behind_wireguard(Peer::nginx), 0.5)})
    figures.at_most("mission shape: CPU a request, times " + peer.name,
                    ours / origin_cpu_us(limit_of(shape, peer)), target);
}

// Where nginx falls short too, the machine has too few cores left for the clients and the sites.
void compare_scaling(Figures& figures, const Options& options) {
  const int many = Options::or_else(options.server_cores, std::clamp(own_core_count() * 3 / 8, 1, 12));
  const int few = many >= 6 ? 2 : 1;
  const auto share_of_linear = [&](const Contender& contender) {
    const double each = limit_of({options, few}, contender).tally.rate() / few;
    Shape large(options, many);
    large.demand.rate = 0.4 * each * many;
    return limit_of(large, contender).tally.rate() / many / each;
  };
  const double nginx = share_of_linear(Contender::alone(Peer::nginx));
  figures.at_least(
      fmt::format("one gateway from {} cores to {}: share of linear (nginx: {:.2f})", few, many, nginx),
      share_of_linear(Contender::seawall(options)), 0.85);
}

}  // namespace seawall::bench

// What a connection costs to keep, and to open.
#include "bench/gateway/contest.hpp"

namespace seawall::bench {

void compare_idle_connections(Figures& figures, const Options& options) {
  const Shape shape(options, Shape::usual_cores(options));
  const auto kilobytes = [&](const Contender& contender) {
    const auto [user, kernel] = Trial(shape, contender).memory_per_connection();
    fmt::print(stderr, "{}: an idle connection takes {:.0f} B, and {:.0f} B in the kernel\n", contender.name,
               user, kernel);
    return (user + kernel) / 1000;
  };
  const double nginx = kilobytes(Contender::alone(Peer::nginx));
  figures.at_most(fmt::format("KB an idle connection, kernel included (nginx: {:.1f})", nginx),
                  kilobytes(Contender::seawall(options)), 9);
}

// Each has a full handshake and one request without a key, and takes the place of one that is closed.
void compare_new_connections(Figures& figures, const Options& options) {
  Shape shape(options, Shape::usual_cores(options), 10'000, 500);
  shape.demand.requests_per_connection = 1;
  shape.demand.keyed = false;
  const auto cpu_us = [&](const Contender& contender) {
    return origin_cpu_us(Trial(shape, contender).find_limit());
  };
  const double nginx = cpu_us(Contender::alone(Peer::nginx));
  figures.at_most("CPU a new connection, times nginx alone", cpu_us(Contender::seawall(options)) / nginx,
                  1.1);
}

}  // namespace seawall::bench

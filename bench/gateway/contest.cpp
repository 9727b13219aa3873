#include "bench/gateway/contest.hpp"

#include <thread>

namespace seawall::bench {
namespace {

constexpr int kRequestsPerConnection = 23;

/// An idle site takes a thirtieth of a core, so a machine with under 32 cores gets its part of the 60.
int sites_for_this_machine() {
  return 60 * std::min(own_core_count(), 32) / 32;
}

std::string name_of(Peer peer) {
  return peer == Peer::nginx ? "nginx" : "HAProxy";
}

}  // namespace

Contender Contender::seawall(const Options& options) {
  const Testbed::Mesh mesh{
      .origins = 3, .gateways = Options::or_else(options.gateways, 1), .claim = kClaimRoundTrip};
  return {"Seawall", [program = options.program, mesh](Testbed& it) { it.start_seawall(program, mesh); }};
}

Contender Contender::alone(Peer peer) {
  return {name_of(peer) + " alone", [peer](Testbed& it) { it.start_alone(peer); }};
}

Contender Contender::behind_wireguard(Peer peer) {
  return {name_of(peer) + " behind wireguard-go", [peer](Testbed& it) { it.start_behind_wireguard(peer); }};
}

Shape::Shape(const Options& options, int cores, double connections_per_core, double rate_per_core)
    : cores(cores),
      spell(options.spell),
      demand{.sites = Options::or_else(options.sites, sites_for_this_machine()),
             .connections =
                 Options::or_else(options.connections, static_cast<size_t>(connections_per_core * cores)),
             .rate = Options::or_else(options.rate, rate_per_core * cores),
             .keyed = options.keyed,
             .requests_per_connection = kRequestsPerConnection} {
  demand.processes =
      std::max(std::min(3 * cores, own_core_count() - cores), processes_to_hold(demand.connections));
}

Trial::Trial(const Shape& shape, const Contender& contender)
    : Trial(shape, contender, std::make_shared<CoresAside>(shape.cores)) {}

Trial::Trial(const Shape& shape, const Contender& contender, std::shared_ptr<const CoresAside> aside)
    : shape_(shape),
      name_(fmt::format("{} on {} cores", contender.name, shape.cores)),
      aside_(std::move(aside)),
      testbed_({shape.demand.sites, shape.cores, shape.demand.connections, aside_->cores()}) {
  contender.start(testbed_);
  memory_before_ = testbed_.server_memory();
  clients_.emplace(testbed_.clients(), shape.demand, testbed_.authority());
}

Measured Trial::offer(double rate) {
  clients_->set_rate(rate_ = rate);
  clients_->start_asking();
  std::this_thread::sleep_for(shape_.spell);
  return go_on_for(3 * shape_.spell);
}

Measured Trial::go_on_for(Duration length) {
  Measured measured = measure(fmt::format("{}, {:.0f} offered", name_, rate_), testbed_, *clients_, length);
  const double offered = measured.tally.offered / measured.tally.seconds;
  if (offered < 0.97 * rate_)
    fmt::print(stderr, "THE CLIENTS WERE THE LIMIT: they offered only {:.0f} a second\n", offered);
  return measured;
}

Step Trial::find_limit() {
  Step step = climb(shape_.demand.rate, [&](double rate) {
    if (rate <
        rate_) {  // or this step would pay for the last one's backlog, and for the clients that it shed
      clients_->set_rate(1);
      clients_->gather();
      std::this_thread::sleep_for(2 * shape_.spell);
    }
    return offer(rate);
  });
  fmt::print(stderr, "{}: {} {:.0f} requests/s over {} connections, at {:.0f} µs each\n", name_,
             step.is_carried ? "carried" : "even the first step was too much, and it answered",
             step.tally.rate(), step.tally.connections, origin_cpu_us(step));
  rest();
  std::this_thread::sleep_for(2 * shape_.spell);
  return step;
}

Testbed::Memory Trial::memory_per_connection() const {
  const Testbed::Memory now = testbed_.server_memory();
  const double open = clients_->open();
  return {(now.user_bytes - memory_before_.user_bytes) / open,
          (now.kernel_bytes - memory_before_.kernel_bytes) / open};
}

double origin_cpu_us(const Measured& measured) {
  double sum = 0;
  for (const auto& [kind, us] : measured.cpu_us) sum += Testbed::is_at_origin(kind) ? us : 0;
  return sum;
}

}  // namespace seawall::bench

#include "lab/model/clientele.hpp"

#include <numeric>

namespace seawall::model {
namespace {

namespace traffic = lab::traffic;

constexpr double kConnections = 4000;
constexpr double kHeaderBytes = 66;

/// Fitted to the kernel's TCP in runs with real packets. An open connection has two or three tries in a
/// second. A new one cannot afford to lose its SYN, nor much else.
double late_share(double loss, bool is_new) {
  return is_new ? 1 - std::pow(1 - loss, 2.3) : 1 - std::pow(1 - std::pow(loss, 2.6), 1.6);
}

traffic::Population populate(scenario::Scenario scenario, const internet::Topology& topology, double scale) {
  std::vector<traffic::SourceNetwork> networks;
  networks.reserve(topology.networks.size());
  for (const internet::Network& network : topology.networks)
    networks.push_back({network.prefix, network.client_share});
  scenario.attacks.clear();
  return {scenario, scale, networks};
}

scenario::Scenario uneventful(scenario::Scenario scenario) {
  scenario.seed = ~scenario.seed;
  scenario.events.clear();
  return scenario;
}

}  // namespace

Clientele::Clientele(const scenario::Scenario& scenario, const internet::Topology& topology, bool peacetime)
    : scenario_(scenario),
      scale_(std::max(1.0, static_cast<double>(scenario.clients.connections) / kConnections)),
      random_(scenario.seed, "tcp"),
      population_(populate(scenario, topology, scale_)),
      schedule_(peacetime ? uneventful(scenario) : scenario, scale_),
      recent_requests_(topology.networks.size()),
      peacetime_(peacetime) {
  for (size_t host = 0; host < traffic::initial_connections(scenario, scale_); ++host)
    connections_.push_back(open(host));
}

lab::report::Second Clientele::play(const LossOf& loss_of, const OnArrival& on_arrival) {
  lab::report::Second second;
  for (double& requests : recent_requests_) requests *= 1 - 1.0 / 60;
  now_s_ += 1;
  for (const traffic::Arrival& arrival : schedule_.advance(now_s_)) {
    if (arrival.requests == 0) {
      connections_.resize(arrival.slot);
      continue;
    }
    connections_.resize(std::max(connections_.size(), arrival.slot + 1));
    Connection& connection = connections_[arrival.slot];
    if (arrival.retires_connection) connection = open(arrival.host);
    recent_requests_[connection.network] += arrival.requests;
    second.due += arrival.requests;

    retransmit(connection, arrival.at_s + 0.5, loss_of, on_arrival);
    if (connection.retry_at_s) continue;
    const double late = late_share(loss_of(connection), arrival.retires_connection);
    second.on_time += arrival.requests * (1 - late);
    if (random_.chance(late)) {
      connection.stuck_since_s = arrival.at_s;
      connection.retry_at_s = arrival.at_s + 1.2;
    } else {
      on_arrival(connection);
    }
  }
  for (Connection& connection : connections_) retransmit(connection, now_s_, loss_of, on_arrival);
  if (!peacetime_) play_merchants(loss_of, on_arrival, second);
  return second;
}

/// A pool grows when its connections are busy, so a late request holds up no other.
void Clientele::play_merchants(const LossOf& loss_of, const OnArrival& on_arrival,
                               lab::report::Second& second) {
  auto host = population_.merchants().begin();
  for (const scenario::Merchants& group : scenario_.merchants) {
    for (int count = 0; count < group.count; ++count) {
      const Connection pool{static_cast<internet::NetworkIndex>(host++->network)};
      if (now_s_ <= group.start_s) continue;
      const double requests = group.rps / scale_;
      const double on_time = requests * (1 - late_share(loss_of(pool), false));
      recent_requests_[pool.network] += requests;
      second.due += requests;
      second.on_time += on_time;
      if (random_.chance(on_time)) on_arrival(pool);
    }
  }
}

/// Each wait is as long as all before it, until the client gives up and connects afresh.
void Clientele::retransmit(Connection& connection, double until_s, const LossOf& loss_of,
                           const OnArrival& on_arrival) {
  while (connection.retry_at_s && *connection.retry_at_s <= until_s) {
    const double waited_s = *connection.retry_at_s - connection.stuck_since_s;
    const bool gave_up = *connection.retry_at_s >= connection.stuck_since_s + scenario_.clients.timeout_s;
    connection.retry_at_s = connection.stuck_since_s + std::min(2 * waited_s, scenario_.clients.timeout_s);
    const bool got_through = !gave_up && random_.chance(std::pow(1 - loss_of(connection), 1.8));
    if (got_through) on_arrival(connection);
    if (gave_up || got_through) connection.retry_at_s.reset();
  }
}

Clientele::Connection Clientele::open(size_t host) {
  return {static_cast<internet::NetworkIndex>(population_.clients()[host].network),
          random_.chance(scenario_.internet.flip_share)};
}

std::vector<double> Clientele::request_shares() const {
  std::vector<double> shares = recent_requests_;
  const double total = std::accumulate(shares.begin(), shares.end(), 1e-9);
  for (double& share : shares) share /= total;
  return shares;
}

internet::Rate Clientele::per_request() const {
  constexpr double kMeanOverMedian = 1.6;
  const scenario::Clients& clients = scenario_.clients;
  const double packets = 2 + clients.request_bytes.median / 1400 + clients.response_bytes.median / 2800;
  return {8 * (kMeanOverMedian * clients.request_bytes.median + packets * kHeaderBytes), packets};
}

internet::Rate Clientele::overhead_per_request() {
  constexpr double kHttpAndTlsBytes = 350;
  constexpr double kPackets = 1.9;
  return {8 * (kHttpAndTlsBytes + kPackets * kHeaderBytes), kPackets};
}

double Clientele::copies_at(double passed_share) {
  constexpr double kDataShare = 0.8;
  constexpr double kMostTries = 6;
  return std::lerp(1.0, std::min(kMostTries, 1 / passed_share), kDataShare);
}

}  // namespace seawall::model

// A process may hold only so many descriptors, so clients and bots are spread over worker processes.
// This is all that one of them is told.
#pragma once

#include "lab/traffic/link.hpp"

namespace seawall::lab::traffic {

/// Retries and replacements need as many descriptors again, and all stay under the usual limit of 20,000.
constexpr size_t kConnectionsPerWorker = 6000;

struct WorkerPlan {
  std::string scenario;  ///< In TOML.
  double scale = 1;
  std::string out;
  std::string board;
  Destination destination;
  std::vector<IpAddress> hidden;
  std::vector<Host> clients;
  std::vector<std::vector<Host>> bots;  ///< By attack.
  int machine = 0;
  int machines = 1;
  size_t worker = 0;
  size_t client_workers =
      1;  ///< These come first. Bots have workers of their own, so that they delay no client.
  size_t bot_workers = 0;

  /// The world sends the answers for an address to this machine.
  [[nodiscard]] bool is_local(const Host& host) const {
    return static_cast<int>(host.address.v4() % machines) == machine;
  }
};
BOOST_DESCRIBE_STRUCT(WorkerPlan, (),
                      (scenario, scale, out, board, destination, hidden, clients, bots, machine, machines,
                       worker, client_workers, bot_workers))

/// The rate of the opening and of the closing requests: as fast as the origins can take them with room to
/// spare.
double round_rps(const scenario::Scenario& scenario, double scale);

}  // namespace seawall::lab::traffic

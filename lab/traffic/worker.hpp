// A process may hold only so many descriptors, so clients and bots are spread over worker processes.
// This is all that one of them is told.
#pragma once

#include "lab/traffic/http_connection.hpp"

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
  std::vector<SourceHost> clients;
  std::vector<SourceHost> merchants;
  std::vector<std::vector<SourceHost>> bots;  ///< By attack.
  int witness = 0;
  int witnesses = 1;
  size_t worker = 0;
  /// In this order. Merchants and bots have workers of their own, so that they delay no client.
  size_t client_workers = 1;
  size_t merchant_workers = 0;
  size_t bot_workers = 0;

  [[nodiscard]] bool is_local(const SourceHost& host) const { return host.witness(witnesses) == witness; }
};
BOOST_DESCRIBE_STRUCT(WorkerPlan, (),
                      (scenario, scale, out, board, destination, hidden, clients, merchants, bots, witness,
                       witnesses, worker, client_workers, merchant_workers, bot_workers))

/// The rate of the opening and of the closing requests: as fast as the origins can take them with room to
/// spare.
double round_rps(const scenario::Scenario& scenario, double scale);

/// The whole of a process that holds clients or bots. Returns its exit code.
int worker_main(const Path& plan);

}  // namespace seawall::lab::traffic

// A process may hold only so many descriptors, so clients, bots and applications are spread over worker
// processes. This is all that one of them is told.
#pragma once

#include "lab/traffic/http_connection.hpp"

namespace seawall::lab::traffic {

struct PartPlan {
  size_t index = 0;
  std::vector<SourceHost> hosts;  ///< By Arrival::host.
};
BOOST_DESCRIBE_STRUCT(PartPlan, (), (index, hosts))

/// All of a merchant's pool, or an even piece of it.
struct PoolPlan {
  size_t number = 0;  ///< Over all machines.
  size_t group = 0;   ///< In Scenario::merchants.
  SourceHost host;
  double rps = 0;
  size_t most_connections = 0;
};
BOOST_DESCRIBE_STRUCT(PoolPlan, (), (number, group, host, rps, most_connections))

struct BotPlan {
  size_t attack = 0;
  std::vector<SourceHost> hosts;
  double connections_per_s = 0;
  size_t most_connections = 0;
};
BOOST_DESCRIBE_STRUCT(BotPlan, (), (attack, hosts, connections_per_s, most_connections))

/// A worker has parts, pools or bots, never two kinds, so that none delays another.
struct WorkerPlan {
  std::string scenario;  ///< In TOML.
  double scale = 1;
  std::string out;
  std::string board;
  Destination destination;
  std::vector<IpAddress> hidden;
  size_t number = 0;  ///< Over all machines.
  Duration turn{};    ///< How often it wakes.
  size_t part_count = 1;
  std::vector<PartPlan> parts;
  std::vector<PoolPlan> pools;
  std::vector<BotPlan> bots;
};
BOOST_DESCRIBE_STRUCT(WorkerPlan, (),
                      (scenario, scale, out, board, destination, hidden, number, turn, part_count, parts,
                       pools, bots))

/// The whole of a worker process. Returns its exit code.
int worker_main(const Path& plan);

}  // namespace seawall::lab::traffic

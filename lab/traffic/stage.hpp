// What the lab's traffic needs from the world that it runs in.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "base/files.hpp"
#include "base/time.hpp"

namespace seawall::lab::traffic {

/// On the sockets of clients behind a small MTU. Their namespaces route by it.
constexpr int kSmallMtuMark = 2;

struct SourceNetwork {
  Prefix prefix;             ///< Hosts take any of its addresses but the first and the last.
  double client_weight = 0;  ///< Already skewed by `network_skew`.
  /// By [[attack]]: the weight of this network among that attack's bots.
  std::vector<double> bot_weights;
  Duration direct_round_trip{};  ///< To the nearest origin, were there no mesh.
};

struct OriginStage {
  Path network_namespace;  ///< A file to setns() to, as are the others. Empty if it is on another machine.
  Endpoint application;    ///< Where the application listens.
  std::map<IpAddress, int> gateways;  ///< Their numbers in the history.
};

struct Stage {
  Path out;  ///< The run's directory.
  /// Runs traffic::worker_main() on the file name that is appended: {"/proc/self/exe", "worker"}.
  std::vector<std::string> worker_command;
  int witness = 0;  ///< Which of the machines that share the clients and the rules this is.
  int witnesses = 1;

  Endpoint service;
  std::string server_name;  ///< As in the service's certificate.
  Path service_ca;
  /// In both, a socket can bind to any address of the source networks and of `markers`.
  Path clients_namespace;
  Path clients_without_timestamps_namespace;

  std::vector<OriginStage> origins;
  std::vector<IpAddress> hidden;  ///< Of applications, gateways and tunnel ends at origins.

  Path operator_namespace;         ///< Reaches the controllers' API and the gateways.
  Path operator_config;            ///< The directory that `seawall init` made for a writer.
  std::vector<Endpoint> gateways;  ///< Their tunnel and control ports, in the history's order.

  /// A /16 that probes come from, and nobody else. Its first /24 holds a few real connections without
  /// timestamps, which the world carries like those of some client network; packets for the rest can be
  /// dropped after the tap.
  Prefix markers;
  /// The churned rules cover parts of these, so they hold no clean client, no marker and nothing of the mesh.
  /// Together they need at least twice as many addresses as there are rules.
  std::vector<Prefix> rule_space;
  std::vector<int> local_sites;  ///< The sites on this machine.
  /// Writes an IP packet to one of a site's devices at once, past any full link. Called from one thread.
  std::function<void(int site, ByteView packet)> inject;
};

}  // namespace seawall::lab::traffic

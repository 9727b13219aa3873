// One network of namespaces, with any of three things between its clients and its application.
//
//   clients ──veth── site ×N ──veth── origin
//                    seawall site     seawall gateway, application     Seawall
//                    wireguard-go     wireguard-go, HAProxy, application
//                    the kernel       HAProxy, application
#pragma once

#include <sched.h>

#include <map>
#include <string>

#include "base/process.hpp"
#include "bench/gateway/load.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::bench {

class Testbed {
 public:
  struct MeshSize {
    int origins = 1;  ///< Only the first serves. The others vote, the third with its ledger in memory.
    int gateways = 1;
    int workers = 1;
    /// If set, the serving gateways and their workers run only on these.
    std::optional<cpu_set_t> cores;
  };

  Testbed(int sites, int application_processes);
  /// Prints the ends of the logs if an exception is passing.
  ~Testbed();

  /// Call one of these, once.
  void start_seawall(MeshSize size);
  void start_wireguard_and_haproxy();
  void start_haproxy_alone();

  [[nodiscard]] const NetworkNamespace& clients() const { return clients_; }
  [[nodiscard]] const std::string& authority() const { return identity_.certificate; }

  /// User and system time so far, by kind of process: "site", "gateway", "worker", "voter" and so on.
  [[nodiscard]] std::map<std::string, double> cpu_seconds() const;
  /// Resident anonymous memory of the serving gateways and their workers.
  [[nodiscard]] double gateway_memory_bytes() const;

 private:
  void start(const std::string& kind, const NetworkNamespace& network, Command command);
  void start_haproxy();
  void start_wireguard(const NetworkNamespace& network, const std::string& name, const std::string& peer_name,
                       const std::string& peer_address);
  [[nodiscard]] std::string describe_mesh(MeshSize size) const;
  [[nodiscard]] std::multimap<std::string, pid_t> pids() const;

  TempDirectory folder_;
  TempDirectory memory_{"/dev/shm"};
  test::Identity identity_{kServiceName};
  NetworkNamespace clients_ = NetworkNamespace::create();
  NetworkNamespace origin_ = NetworkNamespace::create();
  std::vector<NetworkNamespace> sites_;
  Children applications_;
  std::multimap<std::string, Process> processes_;
};

}  // namespace seawall::bench

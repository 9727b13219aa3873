// One network of namespaces, with any of three things between its clients and its application.
//
//   clients ──veth── site ×N ──veth── origin ──delay── other origins
//                    seawall site     seawall gateway  seawall gateways, which only vote
//                    wireguard-go     wireguard-go, a peer
//   clients ─────────veth──────────── a peer
#pragma once

#include <sched.h>

#include <map>
#include <string>

#include "base/process.hpp"
#include "bench/gateway/load.hpp"
#include "tests/proxy_support/peers.hpp"

namespace seawall::bench {

enum class Peer : std::uint8_t { nginx, haproxy };

class Testbed {
 public:
  struct Size {
    int sites = 1;
    int application_processes = 1;
    size_t connections = 0;
    /// If set, what serves at the first origin runs only on these.
    std::optional<cpu_set_t> server_cores;
  };

  struct Mesh {
    int origins = 1;  ///< Only the first serves. The others vote, the third with its ledger in memory.
    int gateways = 1;
    Duration claim{};  ///< The round trip to the second origin. The third is half as far again.
  };

  explicit Testbed(const Size& size);
  /// Prints the ends of the logs if an exception is passing.
  ~Testbed();

  /// Call one of these, once.
  void start_seawall(const Path& program, Mesh mesh);
  void start_behind_wireguard(Peer peer);
  void start_alone(Peer peer);

  [[nodiscard]] const NetworkNamespace& clients() const { return clients_; }
  [[nodiscard]] Path authority() const { return folder_.path() / "authority.pem"; }

  /// User and system time so far, by kind of process: "site", "gateway", "worker", "voter" and so on.
  [[nodiscard]] std::map<std::string, double> cpu_seconds() const;
  [[nodiscard]] std::multimap<std::string, pid_t> pids() const;
  static bool is_at_origin(const std::string& kind) { return kind != "site" && kind != "controller"; }
  /// What the serving gateways or the peer hold: their own memory, and the kernel's for their sockets.
  struct Memory {
    double user_bytes = 0;
    double kernel_bytes = 0;
  };
  [[nodiscard]] Memory server_memory() const;

 private:
  static void join(const NetworkNamespace& near, const std::string& near_name, const NetworkNamespace& far,
                   const std::string& far_name, const std::string& subnet);
  static void use_real_packets(const NetworkNamespace& network, const std::string& device);
  void add_sites();
  const NetworkNamespace& add_origin(int index, Duration round_trip);
  void start(const std::string& kind, const NetworkNamespace& network, Command command);
  void start_server(const std::string& kind, Command command);
  void start_peer(Peer peer);
  std::string make_wireguard_key(const std::string& name);
  void configure_wireguard(const NetworkNamespace& network, const std::string& name,
                           const std::string& peers);
  [[nodiscard]] std::string describe(Mesh mesh) const;

  Size size_;
  TempDirectory folder_;
  TempDirectory memory_{"/dev/shm"};
  test::Identity identity_{kServiceName};
  NetworkNamespace clients_ = NetworkNamespace::create();
  NetworkNamespace origin_ = NetworkNamespace::create();
  std::vector<NetworkNamespace> sites_;
  std::vector<NetworkNamespace> far_origins_;
  Children helpers_;  // the application and the delay lines, whose CPU is nobody's cost
  std::multimap<std::string, Process> processes_;
};

}  // namespace seawall::bench

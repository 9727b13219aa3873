// The three benchmarks of bench-gateway, and what they share.
#pragma once

#include <sched.h>

#include "bench/figures.hpp"
#include "bench/gateway/testbed.hpp"

namespace seawall::bench {

/// What the user may set. Zero leaves the choice to the part.
struct Options {
  Path program;
  Duration spell{};
  size_t connections = 0;
  double rate = 0;
  bool keyed = true;
  int sites = 0;
  int gateways = 0;
  int server_cores = 0;

  template <class Value>
  static Value or_else(Value given, std::type_identity_t<Value> fallback) {
    return given > 0 ? given : fallback;
  }
};

/// A few connections that ask as fast as they can, so that all is in the caches.
void compare_hot_connections(Figures& figures, const Options& options, size_t request_bytes,
                             size_t answer_bytes);
/// As many connections and requests as the machine can hold, with nothing else of the mission.
void load_one_origin(Figures& figures, const Options& options);
/// The mission's shape, beside its peers.
void compare_mission(Figures& figures, const Options& options);

/// Prints a line about it. Throws if any answer is wrong.
Measured measure(const std::string& name, const Testbed& testbed, Clients& clients, Duration length);
/// Climbs with real clients, each step for three spells after one to settle.
Step find_limit(const std::string& name, const Testbed& testbed, Clients& clients,
                const std::vector<double>& rates, Duration spell);

int own_core_count();

/// While this lives, the process and what it starts stay off some cores.
class CoresAside {
 public:
  explicit CoresAside(int count);
  CoresAside(const CoresAside&) = delete;
  CoresAside& operator=(const CoresAside&) = delete;
  ~CoresAside();

  /// Nothing if the count was 0.
  [[nodiscard]] std::optional<cpu_set_t> cores() const;

 private:
  cpu_set_t before_;
  cpu_set_t aside_{};
};

}  // namespace seawall::bench

#pragma once

#include <cstddef>

namespace seawall::proxy {

/// How a shard spends the descriptors that a process may hold.
struct DescriptorBudget {
  size_t connections = 0;  ///< Of clients. Most are on the fast path, where they need no descriptor.
  size_t client_sockets = 0;
  size_t applications = 0;

  static DescriptorBudget of_this_process();
  /// A shard holds more than `connections` where the machine has no cores for more shards.
  [[nodiscard]] size_t max_connections() const { return 2 * connections; }
};

}  // namespace seawall::proxy

#pragma once

#include <algorithm>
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

/// What other services cannot have of `all` descriptors for applications. Half are divided evenly, and any
/// service may use the rest.
inline double kept_for_a_service(double all, size_t services, double in_use) {
  return std::max(all / 2 / static_cast<double>(services), in_use);
}

}  // namespace seawall::proxy

#include "proxy/descriptor_budget.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "base/error.hpp"

namespace seawall::proxy {

DescriptorBudget DescriptorBudget::of_this_process() {
  constexpr size_t kReserved = 64;
  constexpr size_t kConnectionsPerSocket = 10;
  constexpr size_t kMostWorthUsing = 100'000;  // so that a sweep stays short
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  const size_t usable = std::clamp<size_t>(limit.rlim_cur, 2 * kReserved, kMostWorthUsing) - kReserved;
  return {.connections = std::min(usable / 2 * kConnectionsPerSocket, kMostWorthUsing),
          .client_sockets = usable / 2,
          .applications = usable / 2};
}

}  // namespace seawall::proxy

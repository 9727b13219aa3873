#pragma once

#include <cstddef>

namespace seawall::proxy {

/// How a worker spends the descriptors that a process may hold.
struct DescriptorBudget {
  size_t clients = 0;
  size_t applications = 0;

  static DescriptorBudget of_this_process();
};

}  // namespace seawall::proxy

#include "proxy/descriptor_budget.hpp"

#include <sys/resource.h>

#include <algorithm>

#include "base/error.hpp"

namespace seawall::proxy {

DescriptorBudget DescriptorBudget::of_this_process() {
  constexpr size_t kReserved = 32;
  constexpr size_t kMostWorthUsing = 100'000;  // so that a sweep stays short
  rlimit limit{};
  check_errno(getrlimit(RLIMIT_NOFILE, &limit), "read the limit on descriptors");
  const size_t usable = std::clamp<size_t>(limit.rlim_cur, 2 * kReserved, kMostWorthUsing) - kReserved;
  return {.clients = usable - usable / 5, .applications = usable / 5};
}

}  // namespace seawall::proxy

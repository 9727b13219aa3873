#pragma once

#include "base/time.hpp"

namespace seawall::bench {

/// Carries packets both ways between two TUN devices for ever, each after `delay`.
[[noreturn]] void run_delay_line(int one_device, int other_device, Duration delay);

}  // namespace seawall::bench

// Gives freed memory back to the system. A controller's work comes in bursts on many threads: loading the
// rules to lead, a large sync, a plan. glibc would keep each thread's largest burst for good.
#pragma once

#include "base/thread_pool.hpp"

namespace seawall::controller {

/// It changes how the whole process allocates.
class HeapTrimmer {
 public:
  explicit HeapTrimmer(Loop& loop, Duration period = 5s);

 private:
  ThreadPool thread_;
  Ticker ticker_;
};

}  // namespace seawall::controller

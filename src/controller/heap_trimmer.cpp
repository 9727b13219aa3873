#include "controller/heap_trimmer.hpp"

#include <malloc.h>

namespace seawall::controller {

HeapTrimmer::HeapTrimmer(Loop& loop, Duration period)
    : thread_(loop, 1), ticker_(loop, period, [this](Instant) {
        thread_.run([] { return ::malloc_trim(0); }, [](const Outcome<int>&) {});
      }) {
  // malloc_trim() leaves the free end of a thread's heap to these limits, which by default grow to 32 and 64
  // MiB.
  constexpr int kLargeBlockBytes = 1 << 20;
  ::mallopt(M_MMAP_THRESHOLD, kLargeBlockBytes);
  ::mallopt(M_TRIM_THRESHOLD, kLargeBlockBytes);
}

}  // namespace seawall::controller

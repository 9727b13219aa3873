#include "filter/kernel/ring.hpp"

#include <bpf/libbpf.h>

#include <utility>

#include "base/error.hpp"

namespace seawall::filter {

Ring::Ring(int fd, Handler handler)
    : handler_(std::move(handler)), ring_(ring_buffer__new(fd, deliver, this, nullptr), ring_buffer__free) {
  check_errno(ring_ ? 0 : -1, "map the filter's ring buffer");
}

void Ring::read(size_t most) {
  left_ = most;
  ring_buffer__consume(ring_.get());
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

/// A negative result stops libbpf after this record. No exception may pass through its C frames.
int Ring::deliver(void* self, void* data, size_t /*size*/) {
  Ring& ring = *static_cast<Ring*>(self);
  const auto* record = static_cast<const Record*>(data);
  try {
    ring.handler_(*record, {reinterpret_cast<const uint8_t*>(record + 1), record->bytes});
  } catch (...) {
    ring.failure_ = std::current_exception();
    return -1;
  }
  return --ring.left_ == 0 ? -1 : 0;
}

}  // namespace seawall::filter

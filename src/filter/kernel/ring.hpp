// The reading end of a ring buffer of the XDP program.
#pragma once

#include <functional>
#include <memory>

#include "base/bytes.hpp"
#include "filter/core/layout.hpp"

struct ring_buffer;

namespace seawall::filter {

class Ring {
 public:
  using Handler = std::function<void(const Record& record, ByteView bytes)>;

  Ring(int fd, Handler handler);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;

  /// Hands over what waits, but no more than `most` records, so that a flood cannot hold up the caller.
  void read(size_t most);

 private:
  static int deliver(void* self, void* data, size_t size);

  Handler handler_;
  size_t left_ = 0;
  std::exception_ptr failure_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> ring_;
};

}  // namespace seawall::filter

// Charges a request for the work on its head, from here to end(). A usual head is not worth timing.
#pragma once

#include "proxy/request/incoming_request.hpp"

namespace seawall::proxy {

inline size_t memory_of(const Head& head) {
  size_t bytes = head.method.size() + head.target.size();
  for (const Field& field : head.fields) bytes += sizeof field + field.name.size() + field.value.size();
  return bytes;
}

class HeadWork {
 public:
  explicit HeadWork(IncomingRequest& request) : pace_(request.pace()) {
    constexpr size_t kUsualBytes = 4096;
    if (memory_of(request.head()) > kUsualBytes) began_ = Clock::now();
  }
  HeadWork(const HeadWork&) = delete;
  HeadWork& operator=(const HeadWork&) = delete;
  ~HeadWork() { end(); }

  void end() {
    if (began_ != Instant()) pace_.charge(Clock::now() - std::exchange(began_, {}));
  }

 private:
  Pace& pace_;
  Instant began_;
};

}  // namespace seawall::proxy

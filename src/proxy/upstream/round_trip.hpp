// How far an application is on one connection, which decides how long a request waits to hear of a close.
//
// It starts from the handshake, since the kernel's later average includes delayed acknowledgements. But pools
// grow during stalls, so a handshake is often far slower than its path. The kernel's minimum corrects that.
#pragma once

#include "base/time.hpp"

namespace seawall::proxy {

class RoundTrip {
 public:
  RoundTrip() = default;
  explicit RoundTrip(Duration of_handshake) : time_(of_handshake) {}

  /// Lowers it to twice the least that the socket has seen, which leaves room for ordinary jitter.
  void review(int socket);

  [[nodiscard]] Duration time() const { return time_; }
  /// From something being sent until a close from before its arrival would be here.
  [[nodiscard]] Duration time_to_hear_close() const;

 private:
  Duration time_{};
};

}  // namespace seawall::proxy

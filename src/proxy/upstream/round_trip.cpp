#include "proxy/upstream/round_trip.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

namespace seawall::proxy {
namespace {

/// From a server's last look at an idle connection until its close.
constexpr Duration kTimeToClose = 1ms;
/// To shorten so short a wait is not worth a system call.
constexpr Duration kNear = 1ms;

}  // namespace

void RoundTrip::review(int socket) {
  if (time_ <= kNear) return;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_min_rtt > 0)
    time_ = std::min<Duration>(time_, 2 * std::chrono::microseconds(info.tcpi_min_rtt));
}

Duration RoundTrip::time_to_hear_close() const {
  return time_ * 5 / 4 + kTimeToClose;
}

}  // namespace seawall::proxy

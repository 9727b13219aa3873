#include "lab/traffic/tcp_state.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>

#include "base/error.hpp"

namespace seawall::lab::traffic {
namespace {

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  check_errno(getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size), "read a socket's state");
  return info;
}

}  // namespace

std::uint64_t bytes_acked(int fd) {
  return std::max<std::uint64_t>(info_of(fd).tcpi_bytes_acked, 1) - 1;  // the SYN counts as a byte
}

std::string describe_timer(int fd) {
  const tcp_info info = info_of(fd);
  return fmt::format("timer {} ms, round trip {} ms, doublings {}, expiries {}, segments out {}",
                     info.tcpi_rto / 1000, info.tcpi_rtt / 1000, info.tcpi_backoff, info.tcpi_retransmits,
                     info.tcpi_unacked);
}

}  // namespace seawall::lab::traffic

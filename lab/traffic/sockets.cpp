#include "lab/traffic/sockets.hpp"

#include <fcntl.h>
#include <linux/tcp.h>
#include <sched.h>

#include "base/error.hpp"

namespace seawall::lab::traffic {
namespace {

UniqueFd open_namespace(const Path& path) {
  return UniqueFd(check_errno(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open a network namespace"));
}

UniqueFd socket_in(const Path& network_namespace, int type) {
  const InNamespace inside(network_namespace);
  return UniqueFd(check_errno(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "make a socket"));
}

sockaddr_in to_sockaddr(const Endpoint& endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address.v4())}};
}

void enable(int fd, int level, int option) {
  const int on = 1;
  check_errno(setsockopt(fd, level, option, &on, sizeof on), "set a socket option");
}

void bind_to(int fd, const Endpoint& endpoint) {
  enable(fd, IPPROTO_IP, IP_FREEBIND);
  enable(fd, IPPROTO_TCP, TCP_NODELAY);
  const sockaddr_in address = to_sockaddr(endpoint);
  check_errno(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address),
              "bind to " + endpoint.to_string());
}

tcp_info info_of(int fd) {
  tcp_info info{};
  socklen_t size = sizeof info;
  check_errno(getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size), "read a socket's state");
  return info;
}

}  // namespace

InNamespace::InNamespace(const Path& network_namespace) : home_(open_namespace("/proc/thread-self/ns/net")) {
  check_errno(setns(open_namespace(network_namespace).get(), CLONE_NEWNET), "enter a network namespace");
}

InNamespace::~InNamespace() {
  if (setns(home_.get(), CLONE_NEWNET) != 0) std::abort();
}

UniqueFd listen_on(const Path& network_namespace, const Endpoint& endpoint) {
  UniqueFd fd = socket_in(network_namespace, SOCK_STREAM);
  enable(fd.get(), SOL_SOCKET, SO_REUSEADDR);
  bind_to(fd.get(), endpoint);
  check_errno(listen(fd.get(), SOMAXCONN), "listen");
  return fd;
}

UniqueFd datagram_socket_to(const Path& network_namespace, const Endpoint& peer) {
  UniqueFd fd = socket_in(network_namespace, SOCK_DGRAM);
  if (connect_to(fd.get(), peer) != 0) check_errno(-1, "reach " + peer.to_string());
  return fd;
}

UniqueFd stream_socket_from(const Path& network_namespace, const IpAddress& source) {
  UniqueFd fd = socket_in(network_namespace, SOCK_STREAM);
  enable(fd.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  bind_to(fd.get(), {source, 0});
  return fd;
}

int connect_to(int fd, const Endpoint& peer) {
  const sockaddr_in address = to_sockaddr(peer);
  return connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 ? 0 : errno;
}

Endpoint local_endpoint(int fd) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_errno(getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size), "read a socket's address");
  return {IpAddress::from_v4(ntohl(address.sin_addr.s_addr)), ntohs(address.sin_port)};
}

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

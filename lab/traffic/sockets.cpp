#include "lab/traffic/sockets.hpp"

#include <boost/asio/ip/udp.hpp>

#include "base/asio_address.hpp"
#include "base/error.hpp"

namespace seawall::lab::traffic {
namespace {

using SocketAddress = boost::asio::ip::udp::endpoint;  // which serves for any protocol

void enable(int fd, int level, int option) {
  const int on = 1;
  check_errno(setsockopt(fd, level, option, &on, sizeof on), "set a socket option");
}

/// `options`, each with its level, are enabled first.
UniqueFd bound_stream_socket(const NetworkNamespace& network, const Endpoint& own,
                             std::initializer_list<std::pair<int, int>> options) {
  UniqueFd fd = network.open_socket(SOCK_STREAM, own.address.is_v4() ? AF_INET : AF_INET6);
  for (const auto [level, option] : options) enable(fd.get(), level, option);
  enable(fd.get(), IPPROTO_IP, IP_FREEBIND);
  enable(fd.get(), IPPROTO_TCP, TCP_NODELAY);
  if (bind_to(fd.get(), own) != 0) check_errno(-1, "bind to " + own.to_string());
  return fd;
}

}  // namespace

NetworkNamespace open_namespace(const Path& file) {
  std::optional<NetworkNamespace> network = NetworkNamespace::open(file);
  if (!network) check_errno(-1, "open the network namespace " + file.string());
  return std::move(*network);
}

UniqueFd listen_on(const Path& network_namespace, const Endpoint& endpoint) {
  UniqueFd fd = bound_stream_socket(open_namespace(network_namespace), endpoint,
                                    {{SOL_SOCKET, SO_REUSEADDR}, {SOL_SOCKET, SO_REUSEPORT}});
  check_errno(listen(fd.get(), SOMAXCONN), "listen");
  return fd;
}

UniqueFd datagram_socket_to(const Path& network_namespace, const Endpoint& peer) {
  UniqueFd fd = open_namespace(network_namespace).open_socket(SOCK_DGRAM);
  if (connect_to(fd.get(), peer) != 0) check_errno(-1, "reach " + peer.to_string());
  return fd;
}

UniqueFd stream_socket_from(const NetworkNamespace& network, const IpAddress& source) {
  return bound_stream_socket(network, {source, 0}, {{IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT}});
}

std::optional<Accepted> accept_on(int listener) {
  SocketAddress address;
  socklen_t size = address.capacity();
  const int fd = accept4(listener, address.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (fd < 0 && errno == EAGAIN) return std::nullopt;
  return Accepted{UniqueFd(check_errno(fd, "accept a connection")), from_asio(address).address};
}

int connect_to(int fd, const Endpoint& peer) {
  const auto address = to_asio<SocketAddress>(peer);
  return connect(fd, address.data(), address.size()) == 0 ? 0 : errno;
}

int bind_to(int fd, const Endpoint& own) {
  const auto address = to_asio<SocketAddress>(own);
  return bind(fd, address.data(), address.size()) == 0 ? 0 : errno;
}

Endpoint local_endpoint(int fd) {
  SocketAddress address;
  socklen_t size = address.capacity();
  check_errno(getsockname(fd, address.data(), &size), "read a socket's address");
  return from_asio(address);
}

int send_some(int fd, std::string& unsent) {
  if (unsent.empty()) return 0;
  const ssize_t sent = send(fd, unsent.data(), unsent.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN ? 0 : errno;
  unsent.erase(0, sent);
  if (unsent.empty()) unsent.shrink_to_fit();
  return 0;
}

}  // namespace seawall::lab::traffic

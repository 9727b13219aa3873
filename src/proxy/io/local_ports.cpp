#include "proxy/io/local_ports.hpp"

#include <netinet/in.h>

#include <boost/asio/ip/tcp.hpp>
#include <fstream>

#include "base/asio_address.hpp"
#include "base/random.hpp"
#include "base/time.hpp"

namespace seawall::proxy {
namespace {

using boost::asio::ip::tcp;

/// Linux tries every even port before an odd one, so connect() takes 20 times as long once half are in use.
/// From 6.8 on it takes the next free one for a socket with a range of its own. This range narrows nothing.
void use_any_port(const UniqueFd& fd) {
  constexpr int kLocalPortRange = 51;  // IP_LOCAL_PORT_RANGE, which the C library's headers lack
  constexpr std::uint32_t kAllPorts = 0xffff'0001;
  setsockopt(fd.get(), IPPROTO_IP, kLocalPortRange, &kAllPorts, sizeof kAllPorts);
}

/// Port 0 stands for any free one. Nothing if another port might do better.
std::optional<UniqueFd> connect_from(std::uint16_t port, const tcp::endpoint& server) {
  UniqueFd fd(socket(server.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd) return fd;
  use_any_port(fd);
  const int on = 1;
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);  // the port's last user needs it too
  const tcp::endpoint own(server.protocol(), port);
  if ((port == 0 || bind(fd.get(), own.data(), own.size()) == 0) &&
      (connect(fd.get(), server.data(), server.size()) == 0 || errno == EINPROGRESS))
    return fd;
  if (errno == EADDRINUSE || errno == EADDRNOTAVAIL) return std::nullopt;
  return UniqueFd();
}

/// Linux hands a bound port to no other program, so only the top quarter of the range is used.
std::optional<UniqueFd> connect_from_spent_port(const tcp::endpoint& server) {
  constexpr int kTries = 32;
  static const LocalPorts ports = LocalPorts::read();
  for (int i = 0; i < kTries; ++i) {
    if (auto fd = connect_from(ports.last - secret_number() % (ports.count() / 4 + 1), server)) return fd;
  }
  return std::nullopt;
}

}  // namespace

LocalPorts LocalPorts::read() {
  LocalPorts ports;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ports.first >> ports.last;
  return ports;
}

UniqueFd begin_connection(const Endpoint& server) {
  // A search in vain for a free port takes milliseconds, so the next waits a while.
  thread_local Instant next_search;
  const auto peer = to_asio<tcp::endpoint>(server);
  if (Clock::now() < next_search) {
    if (auto fd = connect_from_spent_port(peer)) return std::move(*fd);
  }
  if (auto fd = connect_from(0, peer)) return std::move(*fd);
  UniqueFd fd = connect_from_spent_port(peer).value_or(UniqueFd());
  if (fd) next_search = Clock::now() + 100ms;
  return fd;
}

}  // namespace seawall::proxy

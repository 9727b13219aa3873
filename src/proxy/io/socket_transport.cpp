#include "proxy/io/socket_transport.hpp"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>

namespace seawall::proxy {
namespace {

/// The kernel doubles it.
constexpr int kNarrowBytes = 64 << 10;

/// All zeros if the kernel will not say.
tcp_info tcp_info_of(const UniqueFd& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

SocketTransport::SocketTransport(Poller& poller, UniqueFd socket)
    : Transport(poller), socket_(std::move(socket)) {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket_.get(), SOL_SOCKET, SO_OOBINLINE, &on, sizeof on);
  failed_ = !poller_.add(socket_.get(), *this);
}

SocketTransport::~SocketTransport() {
  poller_.remove(socket_.get());
}

void SocketTransport::on_ready(std::uint32_t events) {
  if ((events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) closing_ = readable_ = true;
  if ((events & EPOLLIN) != 0) readable_ = true;
  if ((events & EPOLLPRI) != 0) peer_urges_ = true;
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0) writable_ = true;
  wake();
}

Io SocketTransport::connected() const {
  if (failed_ || was_reset()) return Io::failed;
  return writable_ ? Io::done : Io::blocked;
}

Io SocketTransport::read(std::span<char> into, size_t& count) {
  count = 0;
  if (failed_) return Io::failed;
  if (!readable_) return Io::blocked;
  read_urgent_byte_ = peer_urges_ && sockatmark(socket_.get()) == 1;
  const ssize_t result = recv(socket_.get(), into.data(), into.size(), 0);
  if (result > 0) {
    count = result;
    readable_ = count == into.size() || closing_ || peer_urges_;  // a short read emptied the socket
    return Io::done;
  }
  was_ended_by_peer_ |= result == 0 ? !reset_seen_ : errno == ECONNRESET || errno == EPIPE;
  if (result == 0) return reset_seen_ ? Io::failed : Io::closed;
  readable_ = false;
  failed_ = errno != EAGAIN;
  return failed_ ? Io::failed : Io::blocked;
}

Io SocketTransport::write(std::string_view bytes, size_t& count) {
  count = 0;
  const ssize_t result =
      send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | (urges_ ? MSG_OOB : 0));
  if (result >= 0) {
    urges_ = false;
    count = result;
    return Io::done;
  }
  if (errno == EAGAIN) return Io::blocked;
  // The kernel reports a reset only once, and later reads would look like an orderly close.
  reset_seen_ = true;
  was_ended_by_peer_ |= errno == ECONNRESET;
  return Io::failed;
}

void SocketTransport::shutdown() {
  ::shutdown(socket_.get(), SHUT_WR);
}

void SocketTransport::reset_on_close(bool reset) {
  if (std::exchange(resets_on_close_, reset) == reset) return;
  const linger option{.l_onoff = reset ? 1 : 0, .l_linger = 0};
  setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void SocketTransport::abort() {
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket_.get(), &nowhere, sizeof nowhere);
  failed_ = closing_ = true;
}

void SocketTransport::acknowledge_now() {
  const int on = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
}

void SocketTransport::narrow() {
  for (const int option : {SO_SNDBUF, SO_RCVBUF})
    setsockopt(socket_.get(), SOL_SOCKET, option, &kNarrowBytes, sizeof kNarrowBytes);
}

bool SocketTransport::was_reset() const {
  return closing_ && tcp_info_of(socket_).tcpi_state == TCP_CLOSE;
}

bool SocketTransport::is_closing() const {
  pollfd state{.fd = socket_.get(), .events = POLLRDHUP};
  return ::poll(&state, 1, 0) > 0;
}

size_t SocketTransport::unacknowledged_bytes() const {
  int bytes = 0;
  ioctl(socket_.get(), TIOCOUTQ, &bytes);
  return bytes;
}

size_t SocketTransport::held_bytes() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof info;
  getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, info.data(), &size);
  return size_t{info[SK_MEMINFO_RMEM_ALLOC]} + info[SK_MEMINFO_WMEM_QUEUED];
}

Duration SocketTransport::round_trip() const {
  return std::chrono::microseconds(tcp_info_of(socket_).tcpi_rtt);
}

}  // namespace seawall::proxy

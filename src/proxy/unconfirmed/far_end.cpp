#include "proxy/unconfirmed/far_end.hpp"

#include <linux/filter.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <array>
#include <boost/asio/ip/tcp.hpp>

#include "base/asio_address.hpp"

namespace seawall::proxy {
namespace {

/// Later ones would come at long intervals, so a new socket begins again.
constexpr int kSynRetries = 2;

bool ignore_bare_acks(int socket) {
  constexpr std::uint32_t kFlagsAt = 13;
  std::array<sock_filter, 4> code{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kFlagsAt),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, TH_SYN | TH_RST | TH_FIN | TH_PUSH, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{.len = code.size(), .filter = code.data()};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

}  // namespace

// It fails while another program has the port, for instance, and is then tried again.
bool FarEnd::send_syn() {
  const auto own = to_asio<boost::asio::ip::tcp::endpoint>(own_);
  const auto peer = to_asio<boost::asio::ip::tcp::endpoint>(application_);
  UniqueFd fd(socket(peer.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd || !ignore_bare_acks(fd.get())) return true;
  const int on = 1;  // Linux gives the same port to connections to other servers
  setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(fd.get(), own.data(), own.size()) != 0) return errno != EADDRNOTAVAIL;
  setsockopt(fd.get(), IPPROTO_TCP, TCP_SYNCNT, &kSynRetries, sizeof kSynRetries);
  if (connect(fd.get(), peer.data(), peer.size()) == 0 || errno == EINPROGRESS) socket_ = std::move(fd);
  return true;
}

bool FarEnd::is_gone(size_t& syns_left) {
  if (socket_) {
    pollfd handshake{.fd = socket_.get(), .events = POLLOUT};
    if (poll(&handshake, 1, 0) <= 0) return false;
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    socket_ = {};
    if (error == 0 || error == ECONNREFUSED || error == ECONNRESET || error == EPIPE) return true;
  }
  if (syns_left == 0) return false;
  --syns_left;
  return !send_syn();
}

}  // namespace seawall::proxy

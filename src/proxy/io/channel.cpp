#include "proxy/io/channel.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/error.hpp"

namespace seawall::proxy {
namespace {

using Length = std::uint32_t;

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(Channel::kMaxSockets * sizeof(int))> bytes;
};

ssize_t send_with_sockets(int fd, std::string_view bytes, const std::vector<UniqueFd>& sockets) {
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1};
  Control control;
  if (!sockets.empty()) {
    control = {};
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(sockets.size() * sizeof(int));
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sockets.size() * sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    int* numbers = reinterpret_cast<int*>(CMSG_DATA(header));
    for (const UniqueFd& socket : sockets) *numbers++ = socket.get();
  }
  return sendmsg(fd, &message, MSG_NOSIGNAL | MSG_DONTWAIT);
}

}  // namespace

Channel::Channel(Poller& poller, UniqueFd socket, OnMessage on_message)
    : poller_(poller), socket_(std::move(socket)), on_message_(std::move(on_message)) {
  check_errno(poller_.add(socket_.get(), *this) ? 0 : -1, "watch a worker's channel");
}

Channel::~Channel() {
  poller_.remove(socket_.get());
}

void Channel::send(std::string_view message, std::vector<UniqueFd> sockets) {
  const auto length = static_cast<Length>(message.size());
  queued_sockets_ += sockets.size();
  Outgoing& next = outgoing_.emplace_back(Outgoing{.sockets = std::move(sockets)});
  next.bytes.reserve(sizeof length + length);
  next.bytes.append(reinterpret_cast<const char*>(&length), sizeof length).append(message);
  flush();
}

void Channel::flush() {
  while (!outgoing_.empty()) {
    Outgoing& first = outgoing_.front();
    const ssize_t sent =
        send_with_sockets(socket_.get(), std::string_view(first.bytes).substr(first.sent), first.sockets);
    if (sent < 0) break;  // the next event or message tries again, and reading tells if the peer has gone
    queued_sockets_ -= first.sockets.size();
    first.sockets.clear();
    first.sent += sent;
    if (first.sent == first.bytes.size()) outgoing_.pop_front();
  }
  // A Unix socket reports room whenever its peer reads, which would wake this process for nothing.
  if (std::exchange(awaits_room_, !outgoing_.empty()) != !outgoing_.empty())
    poller_.watch_writing(socket_.get(), awaits_room_);
}

UniqueFd Channel::take_socket() {
  if (received_sockets_.empty()) return {};
  UniqueFd socket = std::move(received_sockets_.front());
  received_sockets_.pop_front();
  return socket;
}

void Channel::on_ready(std::uint32_t events) {
  flush();
  if ((events & (EPOLLIN | EPOLLHUP | EPOLLERR)) == 0) return;
  const bool peer_has_gone = (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  for (bool more = true; more; deliver()) more = receive() || (peer_has_gone && open_);
}

bool Channel::receive() {
  std::array<char, 65536> bytes;
  Control control;
  iovec data{bytes.data(), bytes.size()};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.bytes.data(),
                 .msg_controllen = sizeof control};
  const ssize_t size = recvmsg(socket_.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) open_ = false;
    return false;
  }
  // Sockets are matched to clients by their order, so going on after losing one would mix clients up.
  if ((message.msg_flags & MSG_CTRUNC) != 0) throw Error("ran out of descriptors for clients' sockets");
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    const int* numbers = reinterpret_cast<const int*>(CMSG_DATA(header));
    const size_t count = (header->cmsg_len - CMSG_LEN(0)) / sizeof(int);
    for (size_t i = 0; i < count; ++i) received_sockets_.emplace_back(numbers[i]);
  }
  input_.append({bytes.data(), static_cast<size_t>(size)});
  return size == std::ssize(bytes) || message.msg_controllen > 0;  // a read stops short at sockets
}

void Channel::deliver() {
  while (input_.view().size() >= sizeof(Length)) {
    Length length = 0;
    std::memcpy(&length, input_.view().data(), sizeof length);
    if (input_.view().size() < sizeof length + length) return;
    on_message_(input_.view().substr(sizeof length, length));
    input_.consume(sizeof length + length);
  }
}

}  // namespace seawall::proxy

#include "netlink/netlink.hpp"

#include <cstring>

#include "base/error.hpp"

namespace seawall::netlink {
namespace {

constexpr size_t kRequestBytes = 256;
/// The most that the kernel puts in one datagram of a dump.
constexpr size_t kReplyBytes = size_t{32} << 10;

}  // namespace

Socket open_socket(int bus, int flags) {
  Socket socket(mnl_socket_open2(bus, flags | SOCK_CLOEXEC), mnl_socket_close);
  check_errno(socket ? mnl_socket_bind(socket.get(), 0, MNL_SOCKET_AUTOPID) : -1, "open a netlink socket");
  return socket;
}

Request::Request(std::uint16_t type, std::uint16_t flags, ByteView body)
    : buffer_(kRequestBytes), header_(mnl_nlmsg_put_header(buffer_.data())) {
  header_->nlmsg_type = type;
  header_->nlmsg_flags = flags | NLM_F_REQUEST | NLM_F_ACK;
  std::memcpy(mnl_nlmsg_put_extra_header(header_, body.size()), body.data(), body.size());
}

void Request::add(std::uint16_t attribute, ByteView value) {
  if (!mnl_attr_put_check(header_, buffer_.size(), attribute, value.size(), value.data()))
    throw Error("a netlink request is too long");
}

bool Request::send(const Socket& socket, const std::function<void(const nlmsghdr&)>& take) {
  check_errno(mnl_socket_sendto(socket.get(), header_, header_->nlmsg_len), "ask the kernel");
  std::vector<nlmsghdr> buffer(kReplyBytes / sizeof(nlmsghdr));
  while (true) {
    auto left = static_cast<int>(
        check_errno(mnl_socket_recvfrom(socket.get(), buffer.data(), kReplyBytes), "hear the kernel"));
    for (const nlmsghdr* reply = buffer.data(); mnl_nlmsg_ok(reply, left);
         reply = mnl_nlmsg_next(reply, &left)) {
      if (reply->nlmsg_type == NLMSG_DONE || reply->nlmsg_type == NLMSG_ERROR)
        return body_of<int>(*reply) == 0;
      take(*reply);
    }
  }
}

ByteView find_attribute(const nlmsghdr& reply, size_t body_bytes, std::uint16_t type) {
  const auto* end = static_cast<const char*>(mnl_nlmsg_get_payload_tail(&reply));
  for (const auto* one = static_cast<const nlattr*>(mnl_nlmsg_get_payload_offset(&reply, body_bytes));
       mnl_attr_ok(one, static_cast<int>(end - reinterpret_cast<const char*>(one)));
       one = mnl_attr_next(one)) {
    if (mnl_attr_get_type(one) == type)
      return {static_cast<const std::uint8_t*>(mnl_attr_get_payload(one)), mnl_attr_get_payload_len(one)};
  }
  return {};
}

Subscription::Subscription(int bus, std::initializer_list<int> groups)
    : socket_(open_socket(bus, SOCK_NONBLOCK)) {
  for (int group : groups) {
    check_errno(mnl_socket_setsockopt(socket_.get(), NETLINK_ADD_MEMBERSHIP, &group, sizeof group),
                "subscribe to the kernel's notifications");
  }
}

bool Subscription::has_news() {
  bool has_any = false;
  while (::recv(mnl_socket_get_fd(socket_.get()), nullptr, 0, 0) == 0 || errno == ENOBUFS) has_any = true;
  return has_any;
}

}  // namespace seawall::netlink

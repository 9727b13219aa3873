// Questions to the kernel, and its notifications, on libmnl.
#pragma once

#include <libmnl/libmnl.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.hpp"

namespace seawall::netlink {

using Socket = std::unique_ptr<mnl_socket, decltype(&mnl_socket_close)>;

/// It speaks for the network namespace that the calling thread is in now.
Socket open_socket(int bus, int flags = 0);

class Request {
 public:
  template <class Body>
  Request(std::uint16_t type, std::uint16_t flags, const Body& body)
      : Request(type, flags, ByteView(reinterpret_cast<const std::uint8_t*>(&body), sizeof body)) {}
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;

  void add(std::uint16_t attribute, ByteView value);
  /// Passes each reply to `take`. Returns false if the kernel answers with an error.
  bool send(const Socket& socket, const std::function<void(const nlmsghdr&)>& take);
  bool send(int bus, const std::function<void(const nlmsghdr&)>& take) {
    return send(open_socket(bus), take);
  }

 private:
  Request(std::uint16_t type, std::uint16_t flags, ByteView body);

  std::vector<char> buffer_;
  nlmsghdr* header_;
};

template <class Body>
const Body& body_of(const nlmsghdr& reply) {
  return *static_cast<const Body*>(mnl_nlmsg_get_payload(&reply));
}

/// Empty if the reply lacks it.
ByteView find_attribute(const nlmsghdr& reply, size_t body_bytes, std::uint16_t type);

class Subscription {
 public:
  Subscription(int bus, std::initializer_list<int> groups);

  /// Whether any notification has come since the last call.
  bool has_news();

 private:
  Socket socket_;
};

}  // namespace seawall::netlink

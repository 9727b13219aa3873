#include "mesh/udp_socket.hpp"

#include <sys/socket.h>

#include <boost/asio/ip/udp.hpp>

#include "base/asio_address.hpp"
#include "base/error.hpp"
#include "mesh/wire.hpp"

namespace seawall::mesh {
namespace {

using SocketAddress = boost::asio::ip::udp::endpoint;

constexpr size_t kBatch = 64;
constexpr size_t kSlotBytes = wire::kMaxPacketBytes + 1;  // one more, so that an oversized packet shows
constexpr int kKernelBufferBytes = 16 << 20;

mmsghdr describe(SocketAddress& address, socklen_t address_size, iovec& data) {
  return {.msg_hdr = {
              .msg_name = address.data(), .msg_namelen = address_size, .msg_iov = &data, .msg_iovlen = 1}};
}

}  // namespace

UdpSocket::UdpSocket(const Endpoint& local) : incoming_(kBatch * kSlotBytes) {
  const auto address = to_asio<SocketAddress>(local);
  fd_.reset(check_errno(::socket(address.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "open a UDP socket"));
  // The FORCE forms need CAP_NET_ADMIN. Without it, the plain forms give what the system's limit allows.
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    ::setsockopt(fd(), SOL_SOCKET, option, &kKernelBufferBytes, sizeof kKernelBufferBytes);
  }
  check_errno(::bind(fd(), address.data(), address.size()), "bind the mesh's socket to " + local.to_string());
}

void UdpSocket::queue(const Endpoint& to, ByteView packet) {
  queued_.push_back({to, outgoing_.size(), packet.size()});
  outgoing_.insert(outgoing_.end(), packet.begin(), packet.end());
  if (queued_.size() == kBatch) flush();
}

void UdpSocket::flush() {
  std::array<SocketAddress, kBatch> addresses;
  std::array<iovec, kBatch> data;
  std::array<mmsghdr, kBatch> messages;
  for (size_t i = 0; i < queued_.size(); ++i) {
    addresses[i] = to_asio<SocketAddress>(queued_[i].to);
    data[i] = {outgoing_.data() + queued_[i].offset, queued_[i].size};
    messages[i] = describe(addresses[i], addresses[i].size(), data[i]);
  }
  // An error belongs to the first packet alone, such as one for an unreachable peer.
  for (size_t sent = 0; sent < queued_.size();) {
    sent += std::max(1, ::sendmmsg(fd(), &messages[sent], queued_.size() - sent, 0));
  }
  queued_.clear();
  outgoing_.clear();
}

void UdpSocket::receive(const std::function<void(const Endpoint&, ByteView)>& handle) {
  std::array<SocketAddress, kBatch> addresses;
  std::array<iovec, kBatch> data;
  std::array<mmsghdr, kBatch> messages;
  for (size_t i = 0; i < kBatch; ++i) {
    data[i] = {&incoming_[i * kSlotBytes], kSlotBytes};
    messages[i] = describe(addresses[i], addresses[i].capacity(), data[i]);
  }
  const int count = ::recvmmsg(fd(), messages.data(), kBatch, 0, nullptr);
  for (int i = 0; i < count; ++i)
    handle(from_asio(addresses[i]), {&incoming_[i * kSlotBytes], messages[i].msg_len});
}

}  // namespace seawall::mesh

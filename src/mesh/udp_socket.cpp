#include "mesh/udp_socket.hpp"

#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <boost/asio/ip/udp.hpp>

#include "base/asio_address.hpp"
#include "base/error.hpp"

namespace seawall::mesh {
namespace {

using SocketAddress = boost::asio::ip::udp::endpoint;

constexpr size_t kSendBatch = 64;
constexpr size_t kReceiveBatch = 32;
constexpr size_t kPacketsInATurn = 512;
constexpr size_t kSlotBytes = 9280;  // a jumbo frame
constexpr size_t kMaxTrainBytes = 65'000;
constexpr int kKernelBufferBytes = 16 << 20;

/// The control message that gives the size of the packets in a train.
struct SegmentSize {
  size_t length = CMSG_LEN(sizeof(std::uint16_t));
  int level = SOL_UDP;
  int type = UDP_SEGMENT;
  std::uint16_t bytes = 0;
};
static_assert(offsetof(SegmentSize, bytes) == CMSG_LEN(0));

struct Envelope {
  SocketAddress address;
  SegmentSize segment;

  mmsghdr describe(size_t address_size, std::span<iovec> data, bool with_segment_size) {
    return {.msg_hdr = {.msg_name = address.data(),
                        .msg_namelen = static_cast<socklen_t>(address_size),
                        .msg_iov = data.data(),
                        .msg_iovlen = data.size(),
                        .msg_control = &segment,
                        .msg_controllen = with_segment_size ? sizeof segment : 0}};
  }
};

}  // namespace

UniqueFd bind_udp(const Endpoint& local, bool joins) {
  const auto address = to_asio<SocketAddress>(local);
  UniqueFd fd(check_errno(::socket(address.protocol().family(), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "open a UDP socket"));
  // The FORCE forms need CAP_NET_ADMIN. Without it, the plain forms give what the system's limit allows.
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    ::setsockopt(fd.get(), SOL_SOCKET, option, &kKernelBufferBytes, sizeof kKernelBufferBytes);
  }
  const int off = 0;
  ::setsockopt(fd.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  const int reuse = joins ? 1 : 0;
  ::setsockopt(fd.get(), SOL_SOCKET, SO_REUSEPORT, &reuse, sizeof reuse);
  check_errno(::bind(fd.get(), address.data(), address.size()), "bind a UDP socket to " + local.to_string());
  return fd;
}

UdpSocket::UdpSocket(const Endpoint& local) : UdpSocket(bind_udp(local)) {}

UdpSocket::UdpSocket(UniqueFd socket)
    : fd_(std::move(socket)),
      incoming_(std::make_unique_for_overwrite<std::uint8_t[]>(kReceiveBatch * kSlotBytes)) {
  std::ignore = last_wait();  // the first call has the kernel stamp arrivals
}

Duration UdpSocket::last_wait() const {
  timespec stamp{};
  if (::ioctl(fd(), SIOCGSTAMPNS, &stamp) != 0) return {};
  const Duration arrival = std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec);
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch() - arrival, {});
}

void UdpSocket::queue(const Endpoint& to, ByteView packet, std::uint8_t lane) {
  queued_.push_back({to, lane, outgoing_.size(), packet.size()});
  outgoing_.insert(outgoing_.end(), packet.begin(), packet.end());
  if (queued_.size() == kSendBatch) flush();
}

/// A train is packets of one size for one lane. Only its last may be shorter.
size_t UdpSocket::train_length(size_t first) const {
  const Queued& head = queued_[first];
  size_t end = first + 1;
  while (can_segment_ && end < queued_.size() && (end - first + 1) * head.size <= kMaxTrainBytes &&
         queued_[end].to == head.to && queued_[end].lane == head.lane && queued_[end - 1].size == head.size &&
         queued_[end].size <= head.size) {
    ++end;
  }
  return end - first;
}

void UdpSocket::flush() {
  std::ranges::sort(queued_, {},
                    [](const Queued& packet) { return std::tie(packet.to, packet.lane, packet.offset); });
  std::array<iovec, kSendBatch> data;
  for (size_t i = 0; i < queued_.size(); ++i) data[i] = {&outgoing_[queued_[i].offset], queued_[i].size};

  for (size_t first = 0; first < queued_.size();) {
    std::array<Envelope, kSendBatch> envelopes;
    std::array<mmsghdr, kSendBatch> messages;
    size_t count = 0;
    for (size_t next = first; next < queued_.size(); ++count) {
      const size_t length = train_length(next);
      auto& envelope = envelopes[count];
      envelope = {to_asio<SocketAddress>(queued_[next].to),
                  {.bytes = static_cast<std::uint16_t>(queued_[next].size)}};
      messages[count] = envelope.describe(envelope.address.size(), {&data[next], length}, length > 1);
      next += length;
    }
    const int sent = ::sendmmsg(fd(), messages.data(), count, 0);
    // The kernel segments nothing that it would have to fragment, nor, before 6.11, without checksum offload.
    if (sent < 0 && messages[0].msg_hdr.msg_iovlen > 1 &&
        (errno == EIO || errno == EINVAL || errno == EMSGSIZE)) {
      can_segment_ = false;
      continue;
    }
    // Any other error belongs to the first message alone, such as one for an unreachable peer.
    for (int i = 0; i < std::max(1, sent); ++i) first += messages[i].msg_hdr.msg_iovlen;
  }
  queued_.clear();
  outgoing_.clear();
}

bool UdpSocket::receive(const Handler& handle, const Preview& preview) {
  is_turn_over_ = false;
  for (size_t packets = 0; packets < kPacketsInATurn && !is_turn_over_; packets += kReceiveBatch) {
    if (!receive_batch(handle, preview)) return false;
  }
  return true;
}

bool UdpSocket::receive_batch(const Handler& handle, const Preview& preview) {
  std::array<Envelope, kReceiveBatch> envelopes;
  std::array<iovec, kReceiveBatch> data;
  std::array<mmsghdr, kReceiveBatch> messages;
  for (size_t i = 0; i < kReceiveBatch; ++i) {
    data[i] = {&incoming_[i * kSlotBytes], kSlotBytes};
    messages[i] = envelopes[i].describe(envelopes[i].address.capacity(), {&data[i], 1}, false);
  }
  const int count = ::recvmmsg(fd(), messages.data(), kReceiveBatch, 0, nullptr);
  const auto packet = [&](int i) { return ByteView(&incoming_[i * kSlotBytes], messages[i].msg_len); };
  for (int i = 0; i < count; ++i) preview(packet(i));
  for (int i = 0; i < count; ++i) handle(from_asio(envelopes[i].address), packet(i));
  return count == static_cast<int>(kReceiveBatch);
}

}  // namespace seawall::mesh

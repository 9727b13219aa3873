#include "lab/run/trunk/datagrams.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/endian/arithmetic.hpp>

#include "base/asio_address.hpp"

namespace seawall::lab::run {
namespace {

using SocketAddress = boost::asio::ip::udp::endpoint;

struct Header {
  std::uint8_t selector = 0;
  boost::endian::big_uint64_t fingerprint;
  std::uint8_t is_piece = 0;
};

/// From the clock, so that the numbers go on rising when a machine rejoins.
std::uint64_t next_cut() {
  static std::atomic<std::uint64_t> number = Clock::now().time_since_epoch().count();
  return number++;
}

}  // namespace

Datagrams::Datagrams(const TrunkSockets& sockets, size_t socket, std::uint64_t fingerprint)
    : sockets_(sockets),
      fd_(sockets.datagrams.at(socket).get()),
      selector_(socket == kControlSocket ? 0 : 1 + (sockets.own + socket) % 255),
      fingerprint_(fingerprint),
      joiners_(sockets.machines.size()) {}

size_t Datagrams::room() const {
  return sockets_.datagram_bytes - sizeof(Header);
}

void Datagrams::send(int machine, ByteView message) {
  if (message.size() <= room()) return transmit(machine, false, message);
  for (const Bytes& piece : cut_into_pieces(message, next_cut())) transmit(machine, true, piece);
}

void Datagrams::transmit(int machine, bool is_piece, ByteView bytes) {
  Header header{selector_, fingerprint_, static_cast<std::uint8_t>(is_piece)};
  auto to = to_asio<SocketAddress>(sockets_.machines[machine]);
  std::array parts{iovec{&header, sizeof header},
                   iovec{const_cast<std::uint8_t*>(bytes.data()), bytes.size()}};
  const msghdr datagram{.msg_name = to.data(),
                        .msg_namelen = static_cast<socklen_t>(to.size()),
                        .msg_iov = parts.data(),
                        .msg_iovlen = parts.size()};
  ::sendmsg(fd_, &datagram, MSG_DONTWAIT);
}

bool Datagrams::receive(int flags, const std::function<void(int machine, ByteView message)>& take) {
  SocketAddress from;
  socklen_t size = from.capacity();
  const ssize_t bytes = ::recvfrom(fd_, buffer_.data(), buffer_.size(), flags, from.data(), &size);
  if (bytes < 0) return false;
  Header header{};
  std::memcpy(&header, buffer_.data(), sizeof header);
  const auto sender = std::ranges::find(sockets_.machines, from_asio(from));
  if (std::cmp_less(bytes, sizeof header) || sender == sockets_.machines.end() ||
      header.fingerprint != fingerprint_)
    return true;
  const int machine = static_cast<int>(sender - sockets_.machines.begin());
  const ByteView message = ByteView(buffer_).first(bytes).subspan(sizeof header);
  try {
    if (header.is_piece == 0) {
      take(machine, message);
    } else if (const auto whole = joiners_[machine].add(message)) {
      take(machine, *whole);
    }
  } catch (const std::out_of_range&) {
    spdlog::warn("a datagram from {} was cut short", sender->to_string());
  }
  return true;
}

}  // namespace seawall::lab::run

#include "lab/run/trunk/sockets.hpp"

#include <linux/filter.h>

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::run {
namespace {

constexpr int kBufferBytes = 32 << 20;

UniqueFd bound_socket(int type, const Endpoint& own, bool shared = false) {
  UniqueFd socket(check_errno(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "open a socket"));
  if (type == SOCK_STREAM) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (shared) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 5});
  if (traffic::bind_to(socket.get(), own) != 0) {
    throw InputError("cannot use {} as this machine's address: {}", own.to_string(), std::strerror(errno));
  }
  return socket;
}

std::vector<UniqueFd> open_datagram_sockets(const Endpoint& own, std::uint32_t lanes) {
  bound_socket(SOCK_DGRAM, own);  // Fails if another lab has the port, which shared sockets would join.
  std::vector<UniqueFd> sockets(1 + lanes);
  for (UniqueFd& socket : sockets) {
    socket = bound_socket(SOCK_DGRAM, own, true);
    set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
    set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes);
    // On a path that is narrower than its route says, a datagram must be fragmented.
    set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  }
  auto pick = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kControlSocket, 2, 0),
      BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, lanes),
      BPF_STMT(BPF_ALU | BPF_ADD | BPF_K, 1),
      BPF_STMT(BPF_RET | BPF_A, 0),
  });
  const sock_fprog program{pick.size(), pick.data()};
  check_errno(
      ::setsockopt(sockets.front().get(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
      "share the port between threads");
  return sockets;
}

size_t largest_datagram(const std::vector<Endpoint>& machines, const Endpoint& own) {
  constexpr int kHeaderBytes = 28;
  int least_mtu = 65535;
  for (const Endpoint& machine : machines) {
    if (machine == own) continue;
    const UniqueFd socket = bound_socket(SOCK_DGRAM, {own.address, 0});
    int mtu = 1500;
    socklen_t size = sizeof mtu;
    if (traffic::connect_to(socket.get(), machine) == 0)
      ::getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &mtu, &size);
    least_mtu = std::min(least_mtu, mtu);
  }
  return least_mtu - kHeaderBytes;
}

}  // namespace

TrunkSockets TrunkSockets::open(std::vector<Endpoint> machines, int machine, size_t lanes, Instant deadline) {
  const Endpoint own = machines.at(machine);
  const size_t datagram_bytes = largest_datagram(machines, own);
  TrunkSockets sockets{std::move(machines), machine, datagram_bytes, open_datagram_sockets(own, lanes)};
  if (machine == 0) {
    sockets.transfer = bound_socket(SOCK_STREAM, own);
    check_errno(::listen(sockets.transfer.get(), SOMAXCONN), "listen for the other machines");
    return sockets;
  }
  for (; Clock::now() < deadline; std::this_thread::sleep_for(250ms)) {
    sockets.transfer = bound_socket(SOCK_STREAM, {own.address, 0});
    if (traffic::connect_to(sockets.transfer.get(), sockets.machines.front()) == 0) return sockets;
  }
  throw Error("the first machine, {}, did not answer before the start time",
              sockets.machines.front().to_string());
}

}  // namespace seawall::lab::run

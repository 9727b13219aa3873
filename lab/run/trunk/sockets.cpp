#include "lab/run/trunk/sockets.hpp"

#include <cstring>
#include <thread>

#include "base/error.hpp"
#include "lab/traffic/sockets.hpp"

namespace seawall::lab::run {
namespace {

constexpr int kBufferBytes = 32 << 20;

UniqueFd bound_socket(int type, const Endpoint& own) {
  UniqueFd socket(check_errno(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "open a socket"));
  if (type == SOCK_STREAM) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_SNDTIMEO, timeval{.tv_sec = 5});
  if (traffic::bind_to(socket.get(), own) != 0) {
    throw InputError("cannot use {} as this machine's address: {}", own.to_string(), std::strerror(errno));
  }
  return socket;
}

}  // namespace

TrunkSockets TrunkSockets::open(std::vector<Endpoint> machines, int machine, Instant deadline) {
  const Endpoint own = machines.at(machine);
  TrunkSockets sockets{std::move(machines), bound_socket(SOCK_DGRAM, own)};
  set_option(sockets.datagrams, SOL_SOCKET, SO_RCVBUFFORCE, kBufferBytes);
  set_option(sockets.datagrams, SOL_SOCKET, SO_SNDBUFFORCE, kBufferBytes);
  // On a path of under 1,500 bytes even a piece must be fragmented.
  set_option(sockets.datagrams, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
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

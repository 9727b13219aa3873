// The kernel's TCP, in a network namespace whose only way in or out is a descriptor of this process.
//
// The namespace knows the services' public addresses and no others, so not even an ICMP error can name the
// gateway. When the process dies, the device goes with it, and the kernel's last words reach nobody.
#pragma once

#include <set>

#include "base/network_namespace.hpp"
#include "flows/tcp/socket_maker.hpp"
#include "flows/tcp/state.hpp"
#include "netlink/netlink.hpp"

namespace seawall::flows {

class KernelTcp {
 public:
  /// Nothing else here needs a capability.
  KernelTcp();

  /// Makes an address local, if it is not yet. It can then have sockets, and other segments draw a reset.
  void serve(const packet::Address& address);
  /// Makes a socket that has sent `unacknowledged`, and then a FIN if it `has_finished`. Empty if the kernel
  /// refuses: it is out of descriptors or memory, or the ports are still in use.
  UniqueFd restore(const TcpState& state, ByteView unacknowledged, bool has_finished = false);
  /// The same for a connection with timestamps, whose socket then knows its round trip.
  UniqueFd restore(const TcpState& state, ByteView unacknowledged, bool has_finished, Duration round_trip,
                   std::uint32_t client_timestamp);
  /// Shows a restored socket the FIN that follows `state`.
  void repeat_clients_fin(const TcpState& state) const;
  /// If the socket is established and holds no bytes, brings `state` up to date. It must then be closed,
  /// which sends nothing.
  [[nodiscard]] static std::optional<TcpState> retire(int socket, TcpState state);
  /// Whether it has more on the way than the fast path could take over.
  [[nodiscard]] static bool is_busy(int socket);
  /// As retire(), for any that is not busy and has been read. Its client must repeat what came beyond a gap.
  [[nodiscard]] static std::optional<TcpState> park(int socket, TcpState state, std::string& unacknowledged);
  /// The same, but the socket goes on.
  [[nodiscard]] static std::optional<TcpState> peek(int socket, TcpState state, std::string& unacknowledged);

  void write(ByteView packet) const;
  /// The kernel's next packet, good until the next call. Empty if there is none.
  ByteView read();
  [[nodiscard]] int fd() const { return device_.get(); }

 private:
  UniqueFd restore_sent(const TcpState& state, std::initializer_list<ByteView> writes, bool has_finished);

  NetworkNamespace network_;
  UniqueFd device_;
  unsigned device_index_ = 0;
  netlink::Socket control_{nullptr, nullptr};
  SocketMaker sockets_;
  std::set<packet::Address> addresses_;
  Bytes buffer_;
};

}  // namespace seawall::flows

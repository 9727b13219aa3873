// The kernel's TCP, in a network namespace whose only way in or out is a descriptor of this process.
//
// The namespace knows the services' public addresses and no others, so not even an ICMP error can name the
// gateway. When the process dies, the device goes with it, and the kernel's last words reach nobody.
#pragma once

#include <set>

#include "base/network_namespace.hpp"
#include "flows/gateway/key_ring.hpp"
#include "packet/packet.hpp"

namespace seawall::flows {

class TcpStack {
 public:
  TcpStack();

  /// Makes an address local, if it is not yet.
  void serve(std::uint32_t address);

  /// Makes an established socket for a handshake that a site answered, as of the client's first segment.
  /// Empty if the kernel refuses: it is out of descriptors or memory, or the ports are still in use.
  UniqueFd adopt(const Handshake& handshake, const packet::TcpPacket& first);

  void write(ByteView packet) const;
  /// The kernel's next packet, good until the next call. Empty if there is none.
  ByteView read();
  [[nodiscard]] int fd() const { return device_.get(); }

 private:
  UniqueFd take_socket();

  NetworkNamespace network_;
  UniqueFd device_;
  std::set<std::uint32_t> addresses_;
  std::vector<UniqueFd> spare_sockets_;
  Bytes buffer_;
};

}  // namespace seawall::flows

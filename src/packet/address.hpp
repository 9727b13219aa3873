// An address of either family as two numbers, and the flows between such addresses. Freestanding.
#pragma once

#include <stdint.h>

namespace seawall::packet {

/// In host order. IPv4 lies in ::ffff:0:0/96, from which no IPv6 packet is accepted.
struct Address {
  static constexpr uint64_t kMappedIpv4 = uint64_t{0xffff} << 32;

  uint64_t high = 0;
  uint64_t low = kMappedIpv4;

  constexpr Address() = default;
  constexpr Address(uint32_t ipv4) : low(kMappedIpv4 | ipv4) {}
  constexpr Address(uint64_t high, uint64_t low) : high(high), low(low) {}

  [[nodiscard]] constexpr bool is_v4() const { return high == 0 && low >> 32 == 0xffff; }
  /// The last 32 bits, which are all of an IPv4 address.
  [[nodiscard]] constexpr uint32_t v4() const { return low; }

  /// The network that it is in, by the length for its family. `ipv6_bits` is 1 to 64.
  [[nodiscard]] constexpr Address network(int ipv4_bits, int ipv6_bits) const {
    return is_v4() ? Address(0, low & ~uint64_t{0} << (32 - ipv4_bits))
                   : Address(high & ~uint64_t{0} << (64 - ipv6_bits), 0);
  }

  constexpr bool operator==(const Address&) const = default;
  constexpr bool operator<(const Address& other) const {
    return high != other.high ? high < other.high : low < other.low;
  }

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(static_cast<Hash&&>(hash), address.high, address.low);
  }
};

/// One TCP connection to a service, in host order.
template <class AnyAddress>
struct BasicFlow {
  AnyAddress client{};
  AnyAddress service{};
  uint16_t client_port = 0;
  uint16_t service_port = 0;

  constexpr bool operator==(const BasicFlow&) const = default;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const BasicFlow& flow) {
    return Hash::combine(static_cast<Hash&&>(hash), flow.client, flow.service,
                         uint32_t{flow.client_port} << 16 | flow.service_port);
  }
};

using Flow = BasicFlow<Address>;
/// For code that is compiled once for each family, as the filter is.
using Ipv4Flow = BasicFlow<uint32_t>;

constexpr Flow widen(const Ipv4Flow& flow) {
  return {flow.client, flow.service, flow.client_port, flow.service_port};
}
constexpr const Flow& widen(const Flow& flow) {
  return flow;  // NOLINT(bugprone-return-const-ref-from-parameter)
}

constexpr Ipv4Flow narrow(const Flow& flow) {
  return {flow.client.v4(), flow.service.v4(), flow.client_port, flow.service_port};
}

}  // namespace seawall::packet

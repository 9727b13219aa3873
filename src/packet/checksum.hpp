// The internet checksum (RFC 1071), over numbers in host order. Freestanding.
#pragma once

#include "packet/headers.hpp"

namespace seawall::packet {

class Checksum {
 public:
  /// Adds a field of 16 or 32 bits that begins at an even offset.
  constexpr Checksum& add(uint32_t field) {
    sum_ += field;
    return *this;
  }

  /// Only the last run of bytes may have an odd size.
  constexpr Checksum& add_bytes(const uint8_t* bytes, uint64_t size) {
    for (uint64_t i = 0; i + 1 < size; i += 2) add(uint32_t{bytes[i]} << 8 | bytes[i + 1]);
    return size % 2 == 0 ? *this : add(uint32_t{bytes[size - 1]} << 8);
  }

  constexpr Checksum& add_address(uint32_t ipv4) { return add(ipv4); }
  /// The prefix that marks IPv4 is 0xffff, which is zero in this arithmetic.
  constexpr Checksum& add_address(const Address& address) {
    return add(address.high >> 32).add(address.high).add(address.low >> 32).add(address.low);
  }

  template <class AnyAddress>
  constexpr Checksum& add_pseudo_header(const AnyAddress& source, const AnyAddress& destination,
                                        uint8_t protocol, uint32_t transport_bytes) {
    return add_address(source).add_address(destination).add(protocol).add(transport_bytes);
  }

  /// The value for the checksum field. It is zero if a correct checksum was among what was added.
  [[nodiscard]] constexpr uint16_t finish() const {
    // Adding a number to itself with its halves swapped leaves their ones' complement sum in the upper half.
    const auto half = static_cast<uint32_t>((sum_ + (sum_ << 32 | sum_ >> 32)) >> 32);
    return static_cast<uint16_t>(~(half + (half << 16 | half >> 16)) >> 16);
  }

 private:
  uint64_t sum_ = 0;
};

}  // namespace seawall::packet

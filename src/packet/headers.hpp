// The layout of the headers on the wire. Freestanding, because the XDP program includes it too.
#pragma once

#include <stdint.h>

#include "packet/address.hpp"

/// Marks a struct that is laid over a frame, at any address. The BPF compiler would read a packed one byte by
/// byte, although the kernel allows unaligned access to packets.
#ifdef __bpf__
#define SEAWALL_ON_THE_WIRE [[gnu::may_alias]]
#else
#define SEAWALL_ON_THE_WIRE [[gnu::may_alias, gnu::packed]]
#endif

namespace seawall::packet {

/// Converts between host and network order, in either direction.
template <class Number>
constexpr Number swap_network(Number value) {
  if constexpr (__BYTE_ORDER__ == __ORDER_BIG_ENDIAN__) return value;
  if constexpr (sizeof(Number) == 2) return __builtin_bswap16(value);
  if constexpr (sizeof(Number) == 4) return __builtin_bswap32(value);
  if constexpr (sizeof(Number) == 8) return __builtin_bswap64(value);
}

/// A field in network order that reads and writes as a host number.
template <class Number>
struct SEAWALL_ON_THE_WIRE BigEndian {
  Number raw;

  constexpr operator Number() const { return swap_network<Number>(raw); }
  constexpr BigEndian& operator=(Number value) {
    raw = swap_network(value);
    return *this;
  }
};
using Be16 = BigEndian<uint16_t>;
using Be32 = BigEndian<uint32_t>;
using Be64 = BigEndian<uint64_t>;

/// The same for a whole Address.
struct SEAWALL_ON_THE_WIRE Be128 {
  Be64 high;
  Be64 low;

  constexpr operator Address() const { return {high, low}; }
  constexpr Be128& operator=(const Address& address) {
    high = address.high;
    low = address.low;
    return *this;
  }
};

constexpr uint16_t kEtherIpv4 = 0x0800;
constexpr uint16_t kEtherArp = 0x0806;
constexpr uint16_t kEtherVlan = 0x8100;
constexpr uint16_t kEtherIpv6 = 0x86dd;
constexpr uint16_t kEtherLacp = 0x8809;
constexpr uint16_t kEtherOuterVlan = 0x88a8;
constexpr uint16_t kEtherLldp = 0x88cc;

constexpr uint8_t kHopByHop = 0;
constexpr uint8_t kIcmp = 1;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kUdp = 17;
constexpr uint8_t kRoutingHeader = 43;
constexpr uint8_t kFragmentHeader = 44;
constexpr uint8_t kGre = 47;
constexpr uint8_t kIcmpv6 = 58;
constexpr uint8_t kDestinationOptions = 60;

constexpr uint8_t kFin = 0x01;
constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kRst = 0x04;
constexpr uint8_t kPsh = 0x08;
constexpr uint8_t kAck = 0x10;

constexpr uint8_t kOptionEnd = 0;
constexpr uint8_t kOptionNop = 1;
constexpr uint8_t kOptionMss = 2;
constexpr uint8_t kOptionWindowScale = 3;
constexpr uint8_t kOptionSackPermitted = 4;
constexpr uint8_t kOptionTimestamps = 8;

constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint16_t kFragmentOffset = 0x1fff;

constexpr uint8_t kIcmpUnreachable = 3;
constexpr uint8_t kIcmpTooBigCode = 4;
constexpr uint8_t kIcmpv6Unreachable = 1;
constexpr uint8_t kIcmpv6TooBig = 2;

struct Mac {
  uint8_t bytes[6];

  constexpr bool operator==(const Mac&) const = default;
};

struct EthernetHeader {
  Mac destination;
  Mac source;
  Be16 type;
};

struct VlanTag {
  Be16 id;
  Be16 type;
};

struct Ipv4Header {
  uint8_t version_and_words;
  uint8_t traffic_class;
  Be16 total_bytes;
  Be16 id;
  Be16 fragment;
  uint8_t ttl;
  uint8_t protocol;
  Be16 checksum;
  Be32 source;
  Be32 destination;

  [[nodiscard]] constexpr uint32_t version() const { return version_and_words >> 4; }
  [[nodiscard]] constexpr uint32_t header_bytes() const { return (version_and_words & 15U) * 4; }
  [[nodiscard]] constexpr bool is_fragment() const {
    return (fragment & (kMoreFragments | kFragmentOffset)) != 0;
  }
};

struct Ipv6Header {
  Be32 version_class_and_label;
  Be16 payload_bytes;
  uint8_t next_header;
  uint8_t hop_limit;
  Be128 source;
  Be128 destination;

  [[nodiscard]] constexpr uint32_t version() const { return version_class_and_label >> 28; }
};

/// How IPv6's extension headers begin.
struct ExtensionHeader {
  uint8_t next_header;
  uint8_t further_units;

  [[nodiscard]] constexpr uint32_t bytes() const { return (further_units + 1U) * 8; }
};

struct FragmentHeader {
  uint8_t next_header;
  uint8_t reserved;
  Be16 offset_and_more;  ///< The offset is in the upper 13 bits, and "more fragments" is the lowest.
  Be32 id;
};

/// How both TCP and UDP begin.
struct Ports {
  Be16 source;
  Be16 destination;
};

struct TcpHeader {
  Be16 source_port;
  Be16 destination_port;
  Be32 sequence;
  Be32 acknowledgement;
  uint8_t words;  ///< In the upper four bits.
  uint8_t flags;
  Be16 window;
  Be16 checksum;
  Be16 urgent;

  [[nodiscard]] constexpr uint32_t header_bytes() const { return (words >> 4U) * 4; }
};

struct UdpHeader {
  Be16 source_port;
  Be16 destination_port;
  Be16 total_bytes;
  Be16 checksum;
};

struct IcmpHeader {
  uint8_t type;
  uint8_t code;
  Be16 checksum;
  Be16 unused;  ///< In ICMPv6, the upper half of the MTU.
  Be16 mtu;     ///< Of a "too big" error.
};

static_assert(sizeof(EthernetHeader) == 14 && sizeof(Ipv4Header) == 20 && sizeof(Ipv6Header) == 40 &&
              sizeof(TcpHeader) == 20);

}  // namespace seawall::packet

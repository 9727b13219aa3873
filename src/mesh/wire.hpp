// The transport's packets. All numbers are big-endian.
//
//   sealed     SealedHeader, then under AES-256-GCM: a topic or Control byte and its payload; then the tag
//   handshake  HandshakeHeader, one TLS flight, and a MAC under the mesh's pre-shared key
//
// Both begin with their kind and the lane that they are for, by which the kernel picks a socket.
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <optional>

#include "base/bytes.hpp"
#include "mesh/capabilities.hpp"

namespace seawall::mesh::wire {

using U16 = boost::endian::big_uint16_t;
using U32 = boost::endian::big_uint32_t;
using U64 = boost::endian::big_uint64_t;

/// What a release can say to other nodes, on every topic. Two nodes connect if their ranges overlap.
///
/// A release that changes a message raises `newest_format`, and writes the older one to a peer whose
/// Peer::format is older. One that adds a message which can be done without gives it a capability bit.
struct Dialect {
  U16 oldest_format = 3;
  U16 newest_format = 3;
  U64 capabilities = kCapabilities;

  [[nodiscard]] bool overlaps(const Dialect& other) const {
    return oldest_format <= other.newest_format && other.oldest_format <= newest_format;
  }
};

enum class Kind : std::uint8_t { sealed = 0x30, handshake = 0x31 };
constexpr size_t kLaneOffset = 1;

/// The transport's own payloads, numbered below every Topic.
enum class Control : std::uint8_t {
  ping = 0,
  segment = 1,
  ack = 2,
  relay_to = 3,
  relayed_from = 4,
  bundle = 5,
  report = 6
};

constexpr size_t kTagBytes = 16;
constexpr size_t kMaxPacketBytes = 1472;

struct SealedHeader {
  Kind kind = Kind::sealed;
  std::uint8_t to_lane = 0;
  std::uint8_t from_lane = 0;
  U32 session;
  U64 counter;
};

/// No release may change it, since it is how releases find that they differ.
struct HandshakeHeader {
  Kind kind = Kind::handshake;
  std::uint8_t to_lane = 0;
  std::uint8_t flight = 0;  ///< 1 and 3 come from the dialler. 0 declines a hello for its dialect.
  U32 session;
  U32 held_session;  ///< The one that the dialler still has, so that a listener that also has it can decline.
  U32 from;
  U32 to;
  U64 run;
  Dialect dialect;
};

/// Goes ahead of each hello. In place of TLS it holds the time of sending, as a U64 of Unix nanoseconds.
constexpr std::uint8_t kDateFlight = 255;

/// From a lane to the main lane of its own node.
struct Report {
  U64 rejected_packets;  ///< Since the last report, as is the next.
  U64 relayed_packets;
  U32 broken_session;  ///< One that must end, or 0.
};

struct Ping {
  U64 sent_ns;
  U64 echo_ns;  ///< The newest sent_ns heard, plus the time since it was heard.
  std::uint8_t hears_you = 0;
  U32 hears_via;  ///< The relay that works, or 0 for the direct path.
  U16 loss;       ///< In 65,536ths.
};

/// Followed by the next bytes of a topic's messages, each of which begins with its length as a U32.
struct Segment {
  /// Added to the topic if an Ack, with no bitmap, comes before those bytes.
  static constexpr std::uint8_t kHasAck = 0x80;

  std::uint8_t topic = 0;
  U64 number;
  U64 sent_ns;
};

/// Followed by a bitmap of the segments held from `next` on.
struct Ack {
  std::uint8_t topic = 0;
  U64 next;
  U64 echo_ns;
};

/// Opens a bundle. Copies are sealed one after another, so each can name the first's counter and still count
/// in the measure of loss.
struct Bundle {
  std::uint8_t earlier_copies = 0;
};

/// The rest of a bundle is tunnel datagrams back to back, each behind one of these.
struct Bundled {
  U16 size;
};

template <class Header>
ByteView view(const Header& header) {
  return {reinterpret_cast<const std::uint8_t*>(&header), sizeof header};
}

/// Removes a header from the front of `bytes`, if it is all there.
template <class Header>
std::optional<Header> take(ByteView& bytes) {
  static_assert(alignof(Header) == 1);
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(static_cast<void*>(&header), bytes.data(), sizeof header);
  bytes = bytes.subspan(sizeof header);
  return header;
}

}  // namespace seawall::mesh::wire

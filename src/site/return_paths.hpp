// The Ethernet headers that replies need. A reply goes to the router that brought the request, as the
// filter's SYN-ACK did. Mostly that is the link's BGP speaker. It is another behind a route server, a speaker
// some hops away, or a session over IPv6, and then it is remembered for each client, or IPv6 /48.
//
// Anyone can forge a segment of a known flow. So one without a cookie that comes by another router only
// proposes that way, until a reply shows that it had the connection's numbers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "filter/dataplane.hpp"
#include "packet/packet.hpp"

namespace seawall::site {

class ReturnPaths {
 public:
  struct Path {
    std::uint32_t interface = 0;
    std::uint8_t size = 0;
    std::array<std::uint8_t, 22>
        header{};  ///< Ethernet and up to two VLAN tags, as a reply needs them but for the last type.

    bool operator==(const Path&) const = default;
  };

  void note(const filter::CleanPacket& packet, Instant now);
  /// Call for each reply, before find(). The result is the way for a reset that answers a proposal, which
  /// proves nothing, and otherwise null.
  [[nodiscard]] const Path* note_reply(ByteView ip);
  /// For a packet that another thread has carried.
  void set_latest(filter::LinkIndex link, const Path& path) { latest_[link] = path; }
  /// Null if the link's speaker carried this client, or it has not been seen there lately.
  [[nodiscard]] const Path* find(const packet::Address& client, filter::LinkIndex link) const;
  /// Null unless the link's speaker has brought a packet within the last second, so a router that has been
  /// replaced is not written to for long.
  [[nodiscard]] const Path* to_speaker(filter::LinkIndex link, Instant now) const;
  /// The path of the link's latest packet, or null if the speaker has shown that it carries traffic itself.
  [[nodiscard]] const Path* latest(filter::LinkIndex link) const;

 private:
  using Paths = absl::flat_hash_map<std::pair<std::uint64_t, filter::LinkIndex>, Path>;

  struct Speaker {
    Path path;
    Instant heard;
  };

  struct Way {
    Path path;
    filter::LinkIndex link = 0;
    bool is_speakers = false;
  };
  struct Proposal {
    Way way;
    std::uint32_t sequence = 0;
    std::uint32_t acknowledgement = 0;
  };

  void adopt(const packet::Address& client, const Way& way);

  absl::flat_hash_map<packet::Flow, Proposal> proposals_;
  // When the newer is full, the older is forgotten.
  Paths newer_;
  Paths older_;
  std::array<Path, 256> latest_{};
  std::array<Speaker, 256> speakers_{};
};

}  // namespace seawall::site

// One forwarding thread's way out to the internet.
#pragma once

#include <atomic>

#include "announce/announcer.hpp"
#include "base/unique_fd.hpp"
#include "filter/core/layout.hpp"
#include "flows/tunnel.hpp"
#include "site/shared_routers.hpp"

namespace seawall::site {

class ReplySender {
 public:
  struct Neighbour {
    IpAddress address;
    std::optional<IpAddress> second_address;
    bool is_transit = false;
    bool is_route_server = false;
    announce::Families carried = 0;  ///< By the sessions that are up.

    /// Otherwise only a client's packet shows where replies must go.
    [[nodiscard]] bool is_next_hop(announce::Families families) const {
      return (address.is_v4() || families == announce::kIpv6) && !is_route_server;
    }
  };
  /// By link.
  static std::vector<Neighbour> describe(const config::MeshConfig& mesh, const config::Machine& site,
                                         const std::vector<announce::Session>& sessions);

  ReplySender(Loop& loop, const filter::Dataplane& dataplane, SharedRouters& routers,
              std::vector<Neighbour> neighbours);

  /// Call when the neighbours, or the state of their sessions, have changed.
  void update(std::vector<Neighbour> neighbours);
  /// Call for each clean packet.
  void note(const filter::CleanPacket& packet, Instant now);
  /// Whether only routers other than the link's BGP speaker have brought packets. Any thread may ask.
  [[nodiscard]] bool has_third_party(flows::Link link) const { return has_third_party_[link]; }

  /// To the router that brought the client's packets, which has a route back, so the site needs no routing
  /// table. If that is not known, or its session is down, to a transit provider. The packets of one turn of
  /// the loop leave together.
  void send(ByteView ip, flows::Link link);

 private:
  struct Queued {
    std::uint32_t interface;
    size_t offset;
    size_t size;
  };

  void take_shared_routers();
  /// The link that is likeliest to reach any client.
  [[nodiscard]] flows::Link default_link(announce::Families family) const;
  void send_to_speaker(flows::Link link, ByteView ip);
  void send_ipv6_to_speaker(flows::Link link, ByteView ip);
  void send_by(const ReturnPaths::Path& path, ByteView ip);
  void flush();

  Loop& loop_;
  const filter::Dataplane& dataplane_;
  SharedRouters& routers_;
  std::array<Instant, filter::kMaxNeighbours + 1> next_shared_{};
  Instant took_shared_;  // the last turn in which it did
  UniqueFd ip_socket_;
  UniqueFd ipv6_socket_;  // once a neighbour has an IPv6 address, since a host may lack that family
  UniqueFd frame_socket_;
  UniqueFd link_socket_;  // for which the kernel writes the Ethernet header
  std::vector<Neighbour> neighbours_;
  ReturnPaths paths_;
  std::array<std::atomic<bool>, filter::kMaxNeighbours + 1> has_third_party_;
  std::vector<Queued> queued_;
  Bytes frames_;
  std::optional<Instant> turn_;  // when it began, while a flush is coming
  Lifetime lifetime_;
};

}  // namespace seawall::site

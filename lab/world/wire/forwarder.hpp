// What the internet and the backhaul do with each packet, free of devices and clocks.
//
//   clients --(the network's route, distance)--> link --(its loss)--> site
//   clients <--(distance, a small MTU)---------- link <-------------- site     the tap is here
//   routers <---------(BGP and sFlow, never lost)--> link
//   station <--(distance, loss, partitions)--> station
#pragma once

#include <atomic>

#include "lab/history/records.hpp"
#include "lab/world/wire/conditions.hpp"
#include "lab/world/wire/ports.hpp"

namespace seawall::lab::world {

/// Watchers at the boundary. Many threads call them at once, with IP packets.
struct Taps {
  std::function<void(int site, ByteView packet)> leaving;
  std::function<void(int site, history::Fate fate, ByteView packet)> client;
};

/// Where a packet goes next.
class Outlet {
 public:
  virtual ~Outlet() = default;
  /// Has Forwarder::handle_arrival() called after the delay, on the machine that holds the port.
  virtual void send(int machine, Port to, ByteView packet, Duration delay) = 0;
  /// Hands the packet to the device at once. A link's device gets an Ethernet header of that type in front.
  virtual void write(Port to, ByteView packet, std::uint16_t ether_type) = 0;
};

/// What a thread brings to each packet.
struct Turn {
  const Conditions& conditions;
  Random& random;
  Outlet& outlet;
};

/// Totals of one link, towards its site.
struct alignas(64) LinkTally {
  std::atomic<std::uint64_t> clean_packets;  ///< Offered, so before any loss.
  std::atomic<std::uint64_t> clean_bytes;
  std::atomic<std::uint64_t> flood_packets;  ///< Written to the device.
  /// Of those, segments with the addresses and ports of an open connection, which no site can tell from its
  /// own.
  std::atomic<std::uint64_t> flood_on_open_flows;
  /// The TCP timestamp of the last news that the site sent on BGP: milliseconds of the monotonic clock.
  std::atomic<std::uint32_t> bgp_sent_ms;
};

/// The header of a frame from a link's neighbour to its site.
packet::EthernetHeader frame_header(LinkIndex link, std::uint16_t ether_type);

/// Any thread may use it.
class Forwarder {
 public:
  /// The layout must outlive this.
  Forwarder(const Layout& layout, const traffic::Population& population, Taps taps);

  /// For what a device has sent: a frame from a link's, and an IP packet from any other.
  void handle_sent(Port from, ByteView bytes, const Turn& turn);
  /// For an IP packet at the end of its way.
  void handle_arrival(Port at, ByteView packet, const Turn& turn);

  LinkTally& tally(LinkIndex link) { return tallies_[link]; }

 private:
  /// A real host outside the mesh.
  struct Outsider {
    NetworkIndex network = 0;
    Port port;
    int machine = 0;
    bool small_mtu = false;
    bool flips = false;
  };

  void add_outsider(const traffic::SourceHost& host, int machine);
  [[nodiscard]] std::optional<Outsider> outsider_at(std::uint32_t address) const;
  [[nodiscard]] Duration delay_between(NetworkIndex network, SiteIndex site) const;
  void leave_site(LinkIndex link, ByteView frame, const Turn& turn);
  void enter_internet(const Outsider& from, ByteView packet, const Turn& turn) const;
  void cross_backhaul(StationIndex from, ByteView packet, const Turn& turn) const;
  void reach_link(LinkIndex link, ByteView packet, const Turn& turn);
  void reach_station(StationIndex station, ByteView packet, const Turn& turn);
  void reach_client(Port port, ByteView packet, const Turn& turn) const;
  bool gets_through(LinkIndex link, ByteView packet, const Turn& turn);

  const Layout& layout_;
  Taps taps_;
  absl::flat_hash_map<std::uint32_t, Outsider> outsiders_;
  std::vector<LinkTally> tallies_;
};

}  // namespace seawall::lab::world

// What the internet and the backhaul do with each packet, free of devices and clocks.
//
//   clients --(the network's route, distance)--> link --(its loss, ECMP)--> a site's machine
//   clients <--(distance, a small MTU)---------- link <-------------------- a site's machine   the tap is
//   here routers <---------(BGP and sFlow, never lost)--> link station <--(distance, loss, partitions)-->
//   station
#pragma once

#include <atomic>

#include "lab/history/records.hpp"
#include "lab/world/neighbours/ecmp.hpp"
#include "lab/world/wire/conditions.hpp"
#include "lab/world/wire/ports.hpp"

namespace seawall::lab::world {

/// Watchers at the boundary. Many threads call them at once, with IP packets. `site` is the number of a
/// site's machine.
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

/// What a neighbour's Flowspec routes have made of packets so far, by Treatment.
struct TreatmentTally {
  std::array<std::atomic<std::uint64_t>, kTreatmentCount> packets;
  std::array<std::atomic<std::uint64_t>, kTreatmentCount> bytes;
};

/// Whether the link's Flowspec routes let the packet by.
bool passes_upstream(const LinkCondition& link, ByteView packet, TreatmentTally& tally, Random& random);

/// Totals of one link, towards its site.
struct alignas(64) LinkTally {
  std::atomic<std::uint64_t> clean_packets;  ///< Offered, so before any loss.
  std::atomic<std::uint64_t> clean_bytes;
  std::atomic<std::uint64_t> flood_packets;  ///< Written to the device.
  /// Of those, segments with the addresses and ports of an open connection, which no site can tell from its
  /// own.
  std::atomic<std::uint64_t> flood_on_open_flows;
  TreatmentTally clean_treated;
  TreatmentTally flood_treated;
  /// What the neighbour's router now sends to, by family.
  std::array<std::atomic<MachineSet>, internet::kFamilyCount> next_hops{1, 1};
};

inline std::uint16_t ether_type_of(ByteView ip_packet) {
  return internet::family_of(ip_packet) == internet::kIpv6 ? packet::kEtherIpv6 : packet::kEtherIpv4;
}

/// The header of a frame from a neighbour to a site's machine.
packet::EthernetHeader frame_header(CableIndex cable, std::uint16_t ether_type);

/// Any thread may use it.
class Forwarder {
 public:
  /// The layout must outlive this.
  Forwarder(const Layout& layout, const traffic::Population& population, Taps taps);

  /// For what a device has sent: a frame from a link's, and an IP packet from any other.
  void handle_sent(Port from, ByteView bytes, const Turn& turn);
  /// For an IP packet at the end of its way. One for a link comes to its first cable, and the router picks.
  void handle_arrival(Port at, ByteView packet, const Turn& turn);

  LinkTally& tally(LinkIndex link) { return tallies_[link]; }
  [[nodiscard]] CableIndex next_hop(LinkIndex link, ByteView packet) const;
  /// The TCP timestamp of the last news that the machine sent on BGP: milliseconds of the monotonic clock.
  [[nodiscard]] std::uint32_t bgp_sent_ms(CableIndex cable) const { return bgp_sent_ms_[cable]; }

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
  [[nodiscard]] std::optional<Outsider> outsider_at(const packet::Address& address) const;
  [[nodiscard]] Duration delay_between(NetworkIndex network, SiteIndex site) const;
  void leave_site(CableIndex cable, ByteView frame, const Turn& turn);
  void enter_internet(const Outsider& from, ByteView packet, const Turn& turn) const;
  void cross_backhaul(StationIndex from, ByteView packet, const Turn& turn) const;
  void reach_link(LinkIndex link, ByteView packet, const Turn& turn);
  void reach_station(StationIndex station, ByteView packet, const Turn& turn);
  void reach_client(Port port, ByteView packet, const Turn& turn) const;
  bool gets_through(LinkIndex link, ByteView packet, const Turn& turn);

  const Layout& layout_;
  Taps taps_;
  absl::flat_hash_map<std::uint32_t, Outsider> outsiders_;  // and their twins
  std::vector<LinkTally> tallies_;
  std::vector<std::atomic<std::uint32_t>> bgp_sent_ms_;
};

}  // namespace seawall::lab::world

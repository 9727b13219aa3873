// The user-space wire that joins every device of the lab: a few threads that read packets, decide their fate,
// wait out the distance and write them. It has no socket, and can write only to devices that were plugged in.
#pragma once

#include <deque>

#include "lab/world/wire/lane.hpp"

namespace seawall::lab::world {

/// How many threads this machine's part of the load calls for.
size_t lanes_for(const Layout& layout);

class Wire {
 public:
  /// The layout must outlive this.
  Wire(const Layout& layout, const traffic::Population& population, Taps taps, const TrunkEnds& trunk,
       const std::shared_ptr<const Conditions>& conditions);

  /// These four are for one thread.
  void plug(Port port, UniqueFd device);
  /// Makes a device and plugs it in. One that may carry much of the load has several queues, each with a
  /// lane.
  void plug_new(Port port, const NetworkNamespace& network, const std::string& name);
  void unplug(Port port);
  void publish(const std::shared_ptr<const Conditions>& conditions);

  /// Ends the threads, so that no tap is called again.
  void stop();

  /// Writes an IP packet to a cable at once, however full its link is. Any thread may call it.
  void inject(CableIndex cable, ByteView packet);

  LinkTally& tally(LinkIndex link) { return forwarder_.tally(link); }
  [[nodiscard]] std::uint32_t bgp_sent_ms(CableIndex cable) const { return forwarder_.bgp_sent_ms(cable); }
  /// The longest that a packet has been kept past its time since the last call.
  Duration take_worst_lateness();
  [[nodiscard]] BorrowedCpu borrowed_cpu() const;

 private:
  [[nodiscard]] Lane& lane_of(Port port, size_t queue) const;
  [[nodiscard]] size_t queues_of(Port port) const;

  const Layout& layout_;
  const size_t lane_count_;
  const size_t site_queues_;
  Devices devices_;
  Forwarder forwarder_;
  std::vector<int> lane_of_site_;
  std::deque<Departures> departures_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace seawall::lab::world

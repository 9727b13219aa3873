// One thread of the wire. It reads some of the devices, holds their packets for as long as the way takes, and
// makes the flood of some links. A write to a node's device runs that node's XDP program and its kernel's
// receive path on this thread, so the lane counts that time apart from its own.
#pragma once

#include <mutex>
#include <thread>

#include "lab/world/wire/departures.hpp"
#include "lab/world/wire/devices.hpp"
#include "lab/world/wire/forwarder.hpp"

namespace seawall::lab::world {

/// CPU time of the wire's threads that is not the wire's own: that of each kind of node, and of the flood.
using BorrowedCpu = std::map<history::Role, Duration>;

class Lane final : Outlet {
 public:
  struct Setup {
    const Layout& layout;
    Devices& devices;
    Forwarder& forwarder;
    TrunkEnd* trunk = nullptr;  ///< To receive by. This and the next are null on a single machine.
    Departures* departures = nullptr;
    std::vector<LinkIndex> flooded_links;
    double flood_share = 1;  ///< Of each of those links' flood. Other lanes make the rest.
    std::uint64_t seed = 0;
  };

  Lane(Setup setup, std::shared_ptr<const Conditions> conditions);

  void stop() { thread_ = {}; }

  /// Any thread may call these.
  void watch(Port port, int fd);
  void forget(int fd);
  void publish(std::shared_ptr<const Conditions> conditions);
  /// The longest that a packet has been kept past its time since the last call.
  Duration take_worst_lateness();
  /// Adds what has been borrowed since the start.
  void add_borrowed_cpu(BorrowedCpu& sum);

 private:
  /// How many packets of a link's flood are due and not yet made.
  struct Debt {
    Instant as_of;
    double packets = 0;
  };

  void send(int machine, Port to, ByteView packet, Duration delay) override;
  void write(Port to, ByteView packet, std::uint16_t ether_type) override;

  void run(const std::stop_token& stop);
  void read_device(Port port, int fd);
  void read_trunk();
  [[nodiscard]] Instant next_due() const;
  void land_due_packets();
  [[nodiscard]] history::Role payer_of(Port port) const;
  void write_batch(history::Role payer, Batch& batch);
  void flush();
  template <class Work>
  void on_behalf_of(history::Role payer, const Work& work);
  void flood_some_links(const Conditions& conditions);
  void make_flood(LinkIndex link, const Conditions& conditions, Debt& debt);

  Setup setup_;
  UniqueFd poller_;
  Random random_;
  std::mutex mutex_;
  std::shared_ptr<const Conditions> published_;
  BorrowedCpu borrowed_;
  const Turn* turn_ = nullptr;
  Instant now_ = Clock::now();
  DelayLine in_flight_;                      // for this machine
  std::map<history::Role, Batch> to_write_;  // by who pays, and tagged with their Ethernet type
  Batch flood_;
  std::vector<Debt> debts_;  // In the order of flooded_links.
  size_t next_debt_ = 0;
  Instant next_flood_;
  std::atomic<Duration> worst_lateness_{};
  std::jthread thread_;
};

}  // namespace seawall::lab::world

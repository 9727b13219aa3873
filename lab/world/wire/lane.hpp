// One thread of the wire. It reads some of the devices, holds their packets for as long as the way takes, and
// makes the flood of some links. A write to a link's device runs the site's XDP program on this thread.
#pragma once

#include <mutex>
#include <queue>
#include <thread>

#include "lab/world/wire/devices.hpp"
#include "lab/world/wire/forwarder.hpp"

namespace seawall::lab::world {

/// Takes a packet to a port on another of the lab's machines. Many threads call it at once.
using Ship = std::function<void(int machine, Port to, ByteView packet)>;

class Lane final : Outlet {
 public:
  struct Setup {
    Devices& devices;
    Forwarder& forwarder;
    int machine = 0;
    Ship ship;
    std::vector<LinkIndex> flooded_links;
    std::uint64_t seed = 0;
  };

  Lane(Setup setup, std::shared_ptr<const Conditions> conditions);

  void stop() { thread_ = {}; }

  /// Any thread may call these.
  void watch(Port port, int fd);
  void forget(int fd);
  void publish(std::shared_ptr<const Conditions> conditions);
  void receive(Port to, ByteView packet);
  /// The longest that a packet has been kept past its time since the last call.
  Duration take_worst_lateness();

 private:
  struct Flight {
    Instant due;
    std::uint64_t number = 0;
    int machine = 0;
    Port to;
    Bytes packet;

    bool operator<(const Flight& other) const {
      return std::pair(due, number) > std::pair(other.due, other.number);
    }
  };

  /// How many packets of a link's flood are due and not yet made.
  struct Debt {
    Instant as_of;
    double packets = 0;
  };

  void send(int machine, Port to, ByteView packet, Duration delay) override;
  void write(Port to, ByteView packet, std::uint16_t ether_type) override;

  void run(const std::stop_token& stop);
  [[nodiscard]] Instant next_due() const;
  void read_device(Port port, const Turn& turn);
  void land(int machine, Port to, ByteView packet, const Turn& turn);
  void land_received(const Turn& turn);
  void land_due_flights(const Turn& turn);
  void flood_some_links(const Conditions& conditions);
  void flood(LinkIndex link, const Conditions& conditions, Debt& debt);

  Setup setup_;
  UniqueFd poller_;
  UniqueFd bell_;  // Rung when received_ stops being empty.
  Random random_;
  std::mutex mutex_;
  std::shared_ptr<const Conditions> published_;
  std::vector<std::pair<Port, Bytes>> received_;
  const Turn* turn_ = nullptr;
  Instant now_ = Clock::now();
  std::priority_queue<Flight> flights_;
  std::uint64_t flights_sent_ = 0;
  std::vector<Debt> debts_;  // In the order of flooded_links.
  size_t next_debt_ = 0;
  Instant next_flood_;
  std::atomic<Duration> worst_lateness_{};
  std::jthread thread_;
};

}  // namespace seawall::lab::world

// What each neighbour tells its site about the port between them: sFlow version 5 counter samples, late and
// noisy.
#pragma once

#include "lab/world/wire/congestion.hpp"

namespace seawall::lab::world {

class SflowAgents {
 public:
  /// Takes an IP packet for the machine at a cable. All of a site's get the counters of the whole link.
  using Send = std::function<void(CableIndex cable, ByteView packet)>;

  /// The layout must outlive this.
  SflowAgents(const Layout& layout, Send send);

  /// Call it once a second. It reads the counters, and sends what it read the last time.
  void poll(Duration uptime, const std::vector<LinkTotals>& totals);

 private:
  struct Agent {
    LinkTotals truth;
    Volume sent;
    double discarded = 0;
    double bias = 1;  // Switches miscount what they drop, each in its own way.
    Bytes held;
  };

  [[nodiscard]] Bytes datagram(LinkIndex link, const Agent& agent, Duration uptime) const;

  const Layout& layout_;
  Send send_;
  Random random_;
  std::vector<Agent> agents_;
  std::uint32_t sequence_ = 0;
};

}  // namespace seawall::lab::world

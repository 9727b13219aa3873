// How much each link of a site is offered. The filter counts what arrives, but behind a full link that is
// only its capacity. A neighbour's interface counters tell how much it had to discard.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "steering/evidence/loads.hpp"

namespace seawall::steering {

/// Ethernet's preamble, checksum and gap, which take up a link although no filter sees them.
constexpr std::uint64_t kWireBytesPerFrame = 24;

/// Totals at our end of a link, in frames as the filter sees them.
struct Received {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t clean_packets = 0;  ///< The part that it passed on, as is the next.
  std::uint64_t clean_bytes = 0;
  std::uint64_t junk_packets = 0;  ///< The part that UpstreamFilter::drop_junk covers, as is the next.
  std::uint64_t junk_bytes = 0;
};

/// Totals at one of the neighbour's ports. They wrap, and all ones means "unknown".
struct Sent {
  std::uint32_t interface_index = 0;
  std::uint32_t packets = 0;
  std::uint32_t discards = 0;
  std::uint32_t sequence = 0;  ///< Of the port's samples. It starts again when the counters do.
  std::uint64_t speed_bps = 0;
};

class LoadMeter {
 public:
  explicit LoadMeter(const config::Site& site);

  /// This is one of that many machines, over which the routers spread each link's packets.
  void share_with(size_t machines) { machines_ = machines; }

  void on_neighbour_counters(size_t link, Sent sent, Instant now);

  /// The load on each link since the last call, as the wire counts it.
  std::vector<LinkLoad> measure(const std::vector<Received>& totals, Instant now);

  /// Whether the neighbour's counters are coming in, and of use.
  [[nodiscard]] bool hears(size_t link, Instant now) const;

 private:
  struct Port {
    Sent sent;
    Instant at;
    std::uint64_t received_packets = 0;  // By us, when `sent` came.
    double offered_per_sent = 1;
    std::optional<Instant> ratio_at;
    Instant ratio_from;  // The start of the spell that the ratio is of.
    // Fading sums of what we received, and of how far the port's own count was from that.
    double volume = 0;
    double mismatch = 0;
  };

  struct Link {
    double capacity_bps = 0;
    Received received;
    std::map<std::uint32_t, Port> ports;  // By interface index.
  };

  /// The neighbour's port towards us, if its counters are fresh and we can tell which it is.
  [[nodiscard]] const Port* port_of(size_t link, Instant now) const;
  /// A port that is wider than a full link, such as one of the site's own router, lies past the losses.
  [[nodiscard]] bool hides_losses(const Port& port, size_t link, double fullness) const;

  config::Site site_;
  size_t machines_ = 1;
  std::vector<Link> links_;
  std::optional<Instant> measured_at_;
};

}  // namespace seawall::steering

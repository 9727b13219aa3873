// How much each link of a site is offered. The filter counts what arrives, but behind a full link that is
// only its capacity. A neighbour's interface counters tell how much it had to discard.
#pragma once

#include <optional>
#include <vector>

#include "steering/evidence/loads.hpp"

namespace seawall::steering {

/// Totals at our end of a link.
struct Received {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
};

/// Totals at the neighbour's end. They wrap.
struct Sent {
  std::uint32_t interface_index = 0;
  std::uint32_t packets = 0;
  std::uint32_t discards = 0;
};

class LoadMeter {
 public:
  explicit LoadMeter(const config::Site& site);

  void on_neighbour_counters(size_t link, Sent sent, Instant now);

  /// The load on each link since the last call.
  std::vector<LinkLoad> measure(const std::vector<Received>& totals, Instant now);

  /// Whether the neighbour's counters are coming in.
  [[nodiscard]] bool hears(size_t link, Instant now) const;

 private:
  struct Link {
    double capacity_bps = 0;
    Received received;
    std::optional<Sent> sent;
    double offered_per_sent = 1;
    std::optional<Instant> ratio_at;
  };

  double capacity_bps_;
  double capacity_pps_;
  std::vector<Link> links_;
  std::optional<Instant> measured_at_;
};

}  // namespace seawall::steering

// What each link has been offered, second by second.
#pragma once

#include <deque>
#include <vector>

#include "base/time.hpp"
#include "steering/layout.hpp"

namespace seawall::steering {

struct LinkLoad {
  double bits_per_s = 0;
  double packets_per_s = 0;
  bool clipped = false;        ///< Counted behind a full link or filter, so more was offered.
  double junk_bits_per_s = 0;  ///< The part that UpstreamFilter::drop_junk covers, as is the next.
  double junk_packets_per_s = 0;
  double clean_bits_per_s = 0;  ///< The part that the site's filter passes on.
  double late_bits_per_s = 0;   ///< The part of that which the site then drops for lack of CPU.

  LinkLoad& operator+=(const LinkLoad& more);
};

struct LoadSample {
  Instant at;
  std::vector<LinkLoad> links;
  /// By site: the clean load that it has the CPU for. Empty unless some site has lately been short.
  std::vector<double> clean_capacities_bps;

  [[nodiscard]] LinkLoad total_at(const Layout::Site& site) const;
  [[nodiscard]] double total_bits_per_s() const;
  [[nodiscard]] double dropped_bits_per_s() const;
  /// Clean load over the capacity for it, or zero if that is unknown.
  [[nodiscard]] double cpu_utilisation(const Layout& layout, SiteIndex site) const;
  /// Offered load over capacity, at whichever is tightest: the site's bits, packets or CPU, or one of its
  /// links.
  [[nodiscard]] double utilisation(const Layout& layout, SiteIndex site) const;
  /// Packets are dropped first at a full link, and then at a full site.
  [[nodiscard]] double passed_share(const Layout& layout, LinkIndex link) const;
  [[nodiscard]] bool overloads(const Layout& layout) const;
};

class LoadLog {
 public:
  void record(LoadSample sample);

  [[nodiscard]] bool empty() const { return samples_.empty(); }
  [[nodiscard]] const LoadSample& newest() const { return samples_.back(); }
  /// The lower quartile of the last minute's junk: neither a flood's onset nor a gap in reports.
  [[nodiscard]] double quiet_dropped_bits_per_s() const;
  /// Whether load is still climbing steeply.
  [[nodiscard]] bool ramping() const;
  /// Whether the flood has lately left some links for others, faster than routes change.
  [[nodiscard]] bool is_moving() const { return moved_at_ && *moved_at_ >= samples_.front().at; }
  /// The samples with the flood near its recent peak, the newest first. The gaps between pulses are left out.
  [[nodiscard]] std::vector<const LoadSample*> at_full_strength() const;

 private:
  std::deque<LoadSample> samples_;
  std::optional<Instant> moved_at_;
};

}  // namespace seawall::steering

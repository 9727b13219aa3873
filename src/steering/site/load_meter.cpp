#include "steering/site/load_meter.hpp"

#include <algorithm>

namespace seawall::steering {
namespace {

constexpr Duration kCountersGoodFor = 25s;  // Routers often send them only every 20 s.
constexpr double kNearlyFull = 0.9;
constexpr double kMaxOfferedPerSent = 1000;

}  // namespace

LoadMeter::LoadMeter(const config::Site& site)
    : capacity_bps_(site.capacity_gbps * 1e9), capacity_pps_(site.capacity_mpps * 1e6) {
  for (const config::Neighbour& neighbour : site.neighbours) {
    links_.push_back({neighbour.capacity_gbps > 0 ? neighbour.capacity_gbps * 1e9 : capacity_bps_});
  }
}

void LoadMeter::on_neighbour_counters(size_t link, Sent sent, Instant now) {
  Link& meter = links_[link];
  const std::optional<Sent> before = std::exchange(meter.sent, sent);
  // A router that reports several ports in turn is never believed, since we cannot tell which is ours.
  if (!before || before->interface_index != sent.interface_index) return;
  const auto packets = static_cast<std::int32_t>(sent.packets - before->packets);
  const auto discards = static_cast<std::int32_t>(sent.discards - before->discards);
  if (packets < 0 || discards < 0) return;  // The router restarted, or its reports overtook each other.
  meter.offered_per_sent =
      std::min(kMaxOfferedPerSent, 1 + static_cast<double>(discards) / std::max(1, packets));
  meter.ratio_at = now;
}

bool LoadMeter::hears(size_t link, Instant now) const {
  return links_[link].ratio_at && now - *links_[link].ratio_at < kCountersGoodFor;
}

std::vector<LinkLoad> LoadMeter::measure(const std::vector<Received>& totals, Instant now) {
  const double seconds = to_seconds(now - std::exchange(measured_at_, now).value_or(now));
  std::vector<LinkLoad> loads(links_.size());
  LinkLoad sum;
  for (size_t link = 0; link < links_.size(); ++link) {
    const Received before = std::exchange(links_[link].received, totals[link]);
    if (seconds <= 0 || totals[link].packets < before.packets) continue;
    sum.bits_per_s += loads[link].bits_per_s =
        8 * static_cast<double>(totals[link].bytes - before.bytes) / seconds;
    sum.packets_per_s += loads[link].packets_per_s =
        static_cast<double>(totals[link].packets - before.packets) / seconds;
  }

  const double site_fullness = std::max(sum.bits_per_s / capacity_bps_, sum.packets_per_s / capacity_pps_);
  for (size_t link = 0; link < links_.size(); ++link) {
    LinkLoad& load = loads[link];
    const double fullness = std::max(site_fullness, load.bits_per_s / links_[link].capacity_bps);
    if (!hears(link, now)) {
      load.clipped = fullness > kNearlyFull && load.packets_per_s > 0;
    } else if (fullness > 0.5) {  // Otherwise the discards are from a flood that has since ended.
      load.bits_per_s *= links_[link].offered_per_sent;
      load.packets_per_s *= links_[link].offered_per_sent;
    }
  }
  return loads;
}

}  // namespace seawall::steering

#include "lab/traffic/markers.hpp"

#include <algorithm>

#include "lab/internet/twins.hpp"

namespace seawall::lab::traffic {
namespace {

using history::Edit;
using history::MarkerChange;

constexpr Duration kDeadline = 2s;
/// A marker's rule stays as it is for this long after its acknowledgement, so that one verdict alone is
/// right.
constexpr Duration kRest = 6s;
constexpr Duration kBeaconPeriod = 1s;
constexpr std::uint32_t kConnectionAddresses = 256;
constexpr size_t kFirstMarkers = 480;
constexpr size_t kWritesKept = 160;

}  // namespace

Markers::Markers(const Prefix& space, int witness, int witnesses, bool with_ipv6) : with_ipv6_(with_ipv6) {
  count_ = ((1U << (32 - space.length())) - kConnectionAddresses) / witnesses;
  first_ = space.address().v4() + kConnectionAddresses + witness * count_;
  if (witness == 0) connections_ = {marker(space.address().v4() + 1, 1), marker(space.address().v4() + 2, 2)};
}

// In pairs, since the first markers take turns at their later steps.
IpAddress Markers::marker(std::uint32_t ipv4, std::uint32_t index) const {
  const IpAddress address = IpAddress::from_v4(ipv4);
  return with_ipv6_ && index / 2 % 2 == 1 ? internet::twin_of(address) : address;
}

bool Markers::is_connection(const IpAddress& marker) const {
  return std::ranges::find(connections_, marker) != connections_.end();
}

MarkerChange Markers::add_fresh() {
  return {address(1 + added_++ % (count_ - 1)), Edit::add, true};
}

void Markers::mark_first(history::RuleWrite& write) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < kFirstMarkers; ++index) {
    write.markers.push_back(add_fresh());
    resting_[index % 2 == 0 ? to_free : to_remove].push_back({write.markers.back().marker, Instant()});
  }
}

void Markers::mark(history::RuleWrite& write) {
  const std::scoped_lock lock(mutex_);
  write.markers.push_back(add_fresh());
  for (const Step step : {to_free, to_block_again, to_remove}) {
    if (resting_[step].empty() || resting_[step].front().until > write.submitted) continue;
    write.markers.push_back({resting_[step].front().marker, step == to_remove ? Edit::remove : Edit::replace,
                             step == to_block_again});
    resting_[step].pop_front();
  }
  make_beacon(write);
  if (!connections_.empty() && next_toggle_ && *next_toggle_ <= write.submitted) toggle_connections(write);
}

void Markers::make_beacon(history::RuleWrite& write) {
  const auto freed = std::ranges::find(write.markers, false, &MarkerChange::drops);
  const bool waiting = !beacons_.empty() && !beacons_.back().acknowledged;
  if (waiting || write.submitted < next_beacon_ || freed == write.markers.end()) return;
  write.timed = true;
  next_beacon_ = write.submitted + kBeaconPeriod;
  beacons_.push_back(
      {beacons_.empty() ? 1 : beacons_.back().number + 1, freed->marker, write.markers.front().marker});
  if (beacons_.size() > 8) beacons_.pop_front();
}

void Markers::toggle_connections(history::RuleWrite& write) {
  next_toggle_.reset();
  write.markers.push_back({connections_[toggles_ % 2], Edit::add, true});
  if (toggles_ > 0) write.markers.push_back({connections_[1 - toggles_ % 2], Edit::remove, false});
  ++toggles_;
}

void Markers::on_acknowledged(const history::RuleWrite& write) {
  const std::scoped_lock lock(mutex_);
  const bool first = acknowledged_.empty();
  history::RuleWrite& kept = acknowledged_.emplace_back(write);
  if (acknowledged_.size() > kWritesKept) acknowledged_.pop_front();
  if (first) {  // mark_first() has queued these, and the last ones stay longest as they are
    kept.markers.erase(kept.markers.begin(), kept.markers.end() - 2);
    return;
  }
  if (write.timed) beacons_.back().acknowledged = write.at;
  if (std::erase_if(kept.markers, [&](const MarkerChange& change) { return is_connection(change.marker); }) >
      0) {
    next_toggle_ = write.at + kRest;
  }
  for (const MarkerChange& change : kept.markers) {
    if (change.edit == Edit::remove) continue;
    const Step next = change.edit == Edit::add ? to_free : change.drops ? to_remove : to_block_again;
    resting_[next].push_back({change.marker, write.at + kRest});
  }
}

std::vector<IpAddress> Markers::due(Instant now, Random& random) {
  const std::scoped_lock lock(mutex_);
  const auto end =
      std::ranges::find_if(acknowledged_, [&](const auto& write) { return write.at > now - kDeadline; });
  if (end == acknowledged_.begin()) return {};
  std::vector<IpAddress> markers;
  const auto newest = std::ranges::max_element(acknowledged_.begin(), end, {}, &history::RuleWrite::version);
  for (const MarkerChange& change : newest->markers) markers.push_back(change.marker);
  const std::vector<MarkerChange>& older = acknowledged_[random.below(end - acknowledged_.begin())].markers;
  markers.push_back(older[random.below(older.size())].marker);
  return markers;
}

std::optional<Beacon> Markers::beacon_after(std::uint64_t number, Instant now) {
  const std::scoped_lock lock(mutex_);
  for (const Beacon& beacon : beacons_) {
    if (beacon.number > number && now < beacon.acknowledged.value_or(now) + kRest) return beacon;
  }
  return std::nullopt;
}

std::optional<Beacon> Markers::latest_beacon() {
  const std::scoped_lock lock(mutex_);
  return beacons_.empty() ? std::nullopt : std::optional(beacons_.back());
}

}  // namespace seawall::lab::traffic

#include "ledger/disk_shares.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seawall::ledger {

constexpr double kShare = 0.25;
constexpr Duration kLongestSilence = 10s;

void DiskShares::note_disk(NodeId voter, std::uint64_t short_disk_bytes, Instant now) {
  if (short_disk_bytes == 0) {
    short_disks_.erase(voter);
  } else {
    short_disks_[voter] = {short_disk_bytes, now};
  }
}

void DiskShares::tick(Duration retention, Instant now) {
  std::erase_if(short_disks_, [&](const auto& disk) { return now - disk.second.heard > kLongestSilence; });
  const double left = std::exp(-to_seconds(now - std::exchange(faded_, now)) / to_seconds(retention));
  for (auto& [source, bytes] : stored_) bytes *= left;
  if (stored_.size() <= kMaxSources) return;
  using Count = std::pair<std::uint64_t, double>;
  std::vector<Count> counts(stored_.begin(), stored_.end());
  const auto middle = counts.begin() + kMaxSources / 2;
  std::ranges::nth_element(counts, middle, std::greater(), &Count::second);
  stored_ = {counts.begin(), middle};
}

std::vector<std::uint64_t> DiskShares::heavy_sources() const {
  std::vector<std::uint64_t> heavy;
  for (const auto& count : stored_) {
    const auto is_filled = [&](const auto& disk) { return count.second > kShare * disk.second.bytes; };
    if (std::ranges::any_of(short_disks_, is_filled)) heavy.push_back(count.first);
  }
  return heavy;
}

}  // namespace seawall::ledger

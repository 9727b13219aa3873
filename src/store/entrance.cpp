#include "store/entrance.hpp"

#include <algorithm>
#include <vector>

namespace seawall::store {
namespace {

/// A majority that is running gets this long to elect a leader by itself.
constexpr Duration kElectionGrace = 8s;

}  // namespace

Entrance choose_entrance(const Standing& own, std::span<const Standing> all, Duration stalled,
                         std::optional<Extent> witnessed) {
  const auto count = [&](Phase phase) {
    return static_cast<size_t>(std::ranges::count_if(
        all, [&](const Standing& one) { return one.phase == phase && one.promised == own.promised; }));
  };
  if (count(Phase::serving) > 0) return own.phase == Phase::waiting ? Entrance::rejoin : Entrance::wait;
  const size_t majority = all.size() / 2 + 1;
  if (count(Phase::resuming) > 0 || (count(Phase::running) >= majority && stalled < kElectionGrace))
    return Entrance::wait;

  // A log may still grow until its controller has promised.
  const bool proposes = own.phase == Phase::proposing;
  std::vector<Standing> present(all.begin(), all.end());
  std::erase_if(present, [&](const Standing& one) {
    return one.phase == Phase::absent || (proposes && one.promised != own.promised);
  });
  if (present.size() < majority ||
      !std::ranges::all_of(present, [](const Standing& one) { return one.disk.has_value(); }))
    return Entrance::wait;
  const Standing longest =
      std::ranges::max(present, {}, [](const Standing& one) { return std::pair(*one.disk, one.controller); });
  if (present.size() < all.size()) {
    if (!witnessed) return Entrance::wait;
    const bool is_abandoned = longest.disk->epoch.founded_ms < own.promised.founded_ms;
    if (is_abandoned || longest.disk < witnessed) return Entrance::outdated;
  }
  if (longest.controller != own.controller) return Entrance::wait;
  return proposes ? Entrance::resume : Entrance::propose;
}

}  // namespace seawall::store

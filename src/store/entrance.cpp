#include "store/entrance.hpp"

#include <algorithm>
#include <vector>

namespace seawall::store {
namespace {

/// Members that are running get this long to elect a leader by themselves.
constexpr Duration kElectionGrace = 4s;
/// A membership change may have left the chosen ones short of a quorum. Then the next longest log starts too.
constexpr Duration kWideningStep = 10s;

}  // namespace

Entrance choose_entrance(config::NodeId self, std::span<const Standing> all, Duration stalled,
                         std::optional<LogPosition> witnessed) {
  const auto count = [&](Phase phase) {
    return static_cast<size_t>(std::ranges::count(all, phase, &Standing::phase));
  };
  if (count(Phase::serving) > 0) return Entrance::rejoin;
  const auto is_blank = [](const Standing& one) {
    return one.phase == Phase::founding || one.log == LogPosition{};
  };
  if (std::ranges::all_of(all, is_blank)) return Entrance::found;

  std::vector<Standing> ranked(all.begin(), all.end());
  std::erase_if(ranked, [](const Standing& one) { return one.phase == Phase::absent; });
  if (!std::ranges::all_of(ranked, [](const Standing& one) { return one.log.has_value(); }))
    return Entrance::wait;
  std::ranges::sort(ranked, std::greater{},
                    [](const Standing& one) { return std::pair(*one.log, one.controller); });
  const size_t majority = all.size() / 2 + 1;
  if (ranked.size() < all.size()) {
    if (ranked.size() < majority || !witnessed) return Entrance::wait;
    if (ranked.front().log < witnessed) return Entrance::outdated;
  }

  size_t started = ranked.size() - count(Phase::waiting);
  if (started >= majority && stalled < kElectionGrace) return Entrance::wait;
  const size_t wanted = majority + stalled / kWideningStep;
  for (const Standing& one : ranked) {
    const bool is_longest = &one == &ranked.front();
    if (one.phase != Phase::waiting || one.log == LogPosition{} || (started >= wanted && !is_longest))
      continue;
    // The longest log goes first, so that no majority can form without it.
    if (one.controller == self && (is_longest || ranked.front().phase != Phase::waiting))
      return Entrance::resume;
    ++started;
  }
  return Entrance::wait;
}

}  // namespace seawall::store

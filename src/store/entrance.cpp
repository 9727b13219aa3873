#include "store/entrance.hpp"

#include <algorithm>
#include <vector>

namespace seawall::store {
namespace {

/// A majority that is running gets this long to elect a leader by itself.
constexpr Duration kElectionGrace = 8s;
/// After that, each has this long to propose before the next longest log may.
constexpr Duration kTurn = 3s;

}  // namespace

bool has_lost_a_quorum(std::span<const Standing> all, const std::set<config::NodeId>& last_peers) {
  const size_t blank = std::ranges::count_if(all, &Standing::is_blank);
  const size_t lost = std::ranges::count_if(last_peers, [&](config::NodeId peer) {
    const auto standing = std::ranges::find(all, peer, &Standing::controller);
    return standing == all.end() || standing->is_blank();
  });
  return 2 * blank > all.size() || 2 * lost > last_peers.size() + 1;
}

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
  // A store that 0.2.0 started has the epoch zero, as a foreign one has, and may have the shorter log.
  const auto rank = [](const Standing& one) {
    return std::tuple(one.disk != Extent{} && !one.is_foreign, one.disk, one.controller);
  };
  const auto lacks_writes = [&](const Standing& one) {
    return one.disk->epoch.founded_ms < own.promised.founded_ms || one.disk < witnessed;
  };
  const Standing longest = std::ranges::max(present, {}, rank);
  if (present.size() < all.size()) {
    if (!witnessed) return Entrance::wait;
    if (lacks_writes(longest)) return Entrance::outdated;
  }
  if (longest.disk == Extent{}) {
    if (!std::ranges::all_of(all, &Standing::is_blank)) return Entrance::wait;
    if (proposes) return Entrance::resume;
    return count(Phase::proposing) == 0 ? Entrance::found : Entrance::wait;
  }
  if (longest.controller == own.controller) return proposes ? Entrance::resume : Entrance::propose;

  // Those with longer logs may never propose. If they do not promise either, they count as absent.
  const size_t ahead =
      std::ranges::count_if(present, [&](const Standing& one) { return rank(one) > rank(own); });
  const bool has_turn =
      count(Phase::proposing) == 0 && stalled >= kElectionGrace + static_cast<int>(ahead) * kTurn;
  return has_turn && present.size() - ahead >= majority && witnessed && !lacks_writes(own) ? Entrance::propose
                                                                                           : Entrance::wait;
}

}  // namespace seawall::store

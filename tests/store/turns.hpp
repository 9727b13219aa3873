// What a controller does while the store has stalled, without etcd or a disk.
#pragma once

#include <algorithm>

#include "store/entrance.hpp"

namespace seawall::store {

inline void take_turn(Standing& one, std::span<const Standing> all, Duration stalled,
                      std::optional<Extent> witnessed) {
  const Epoch latest = std::ranges::max(all, {}, &Standing::promised).promised;
  if (latest > one.promised) one = {one.controller, Phase::waiting, one.disk, latest};
  const Entrance entrance = choose_entrance(one, all, stalled, witnessed);
  if (entrance == Entrance::resume) one.phase = Phase::resuming;
  if (entrance == Entrance::propose)
    one = {one.controller, Phase::proposing, one.disk, {0, latest.resumed_ms + 1, one.controller}};
}

}  // namespace seawall::store

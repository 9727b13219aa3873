// What a gateway keeps beside the socket of each open or lingering connection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/gateway/reply_router.hpp"
#include "flows/gateway/tracker.hpp"
#include "flows/shard_end.hpp"

namespace seawall::flows {

struct FlowState {
  /// What has come from the client since the StallWatch last looked.
  struct News {
    bool anything = false;
    bool data = false;
    bool all_clear = false;
  };
  /// `sent` lasts until the probe is answered or counted as lost.
  enum class Probe : std::uint8_t { none, due, sent };

  FlowId id;
  std::uint32_t cookie = 0;
  WayIn way;
  Tracker tracker;
  std::optional<Instant> unanswered_since;  ///< The first probe since the client was last heard.
  Probe probe = Probe::none;
  bool is_doubted = false;  ///< It has a place in the StallWatch's queue for those.
  bool is_stalled = false;
  bool is_unwound = false;    ///< All its doublings have been undone once in this stall.
  bool is_contested = false;  ///< A silent handshake wants its ports.
  News news;
};

using FlowStates = absl::flat_hash_map<packet::Flow, FlowState>;

}  // namespace seawall::flows

// What a gateway keeps beside the socket of each open or lingering connection.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "flows/gateway/reply_router.hpp"
#include "flows/gateway/tracker.hpp"
#include "flows/gateway_end.hpp"

namespace seawall::flows {

struct FlowState {
  /// What has come from the client since the StallWatch last looked.
  struct News {
    bool anything = false;
    bool data = false;
    bool all_clear = false;
  };
  /// While it is open or answered, the flow has a place in the queue for probes.
  enum class Doubt : std::uint8_t { none, open, answered, given_up };

  FlowId id;
  std::uint32_t cookie = 0;
  WayIn way;
  Tracker tracker;
  Doubt doubt = Doubt::none;
  bool is_stalled = false;
  bool is_nudged = false;
  News news;
  /// Since the client was last heard on this connection, another has claimed these ports, by the directory or
  /// a site's word, and has then been heard on them.
  enum class Rival : std::uint8_t { none, claimed, heard } rival = Rival::none;
  Instant contested;  ///< When `rival` last became `claimed`.
  Instant last_heard;
  Instant last_progress;
  Instant closed;  ///< When its owner released it.
};

using FlowStates = absl::flat_hash_map<packet::Flow, FlowState>;

}  // namespace seawall::flows

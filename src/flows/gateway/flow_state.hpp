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
  enum class Care : std::uint8_t { none, watched, given_up };

  FlowId id;
  std::uint32_t cookie = 0;
  WayIn way;
  Tracker tracker;
  Care care = Care::none;
  bool is_nudged = false;
  News news;
};

using FlowStates = absl::flat_hash_map<packet::Flow, FlowState>;

}  // namespace seawall::flows

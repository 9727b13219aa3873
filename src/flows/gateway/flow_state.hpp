// What a gateway keeps beside the socket of each open or lingering connection.
#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list_hook.hpp>

#include "flows/gateway/junk_meter.hpp"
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
  Instant last_probed;
  Probe probe = Probe::none;
  bool probed_by_any_link = false;
  bool has_shown_loss = false;  ///< Since the client was last heard.
  bool is_doubted = false;      ///< It has a place in the StallWatch's queue for those.
  bool is_stalled = false;
  bool is_unwound = false;        ///< All its doublings have been undone once in this stall.
  bool ports_are_wanted = false;  ///< By a silent handshake.
  News news;
  /// Since the client was last heard on this connection, another has claimed these ports, by the directory or
  /// a site's word, and has then been heard on them.
  enum class Rival : std::uint8_t { none, claimed, heard } rival = Rival::none;
  Instant contested;  ///< When `rival` last became `claimed`.
  JunkMeter junk;
  Instant last_heard;
  Instant last_progress;
  Instant closed;  ///< When its owner released it.

  /// Its key in the table and its places in the StallWatch's lists, which it leaves when it is destroyed.
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  const packet::Flow* flow = nullptr;
  Hook way_hook;
  Hook slice_hook;

  /// Whether nothing more is expected of the client. Its owner may go on reading after a half-close.
  [[nodiscard]] bool has_ended() const {
    return tracker.has_ended() && (closed != Instant() || !tracker.is_half_closed());
  }
};

/// What counts as one source where flows are shared out. On IPv6 anyone can have a /48.
inline packet::Address source_of(const packet::Flow& flow) {
  return flow.client.network(32, 48);
}

/// A flat table would leave up to half of its large slots empty, and stall the shard to move them all as it
/// grew.
using FlowStates = absl::node_hash_map<packet::Flow, FlowState>;

}  // namespace seawall::flows

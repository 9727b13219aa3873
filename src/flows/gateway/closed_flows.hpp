// The flows that have no owner any more, but stay in the directory until their clients know that they are
// over. Sites drop the packets of a flow that they do not know, so a client that missed its close would hang.
//
// They have only the room that open connections leave. Forgetting one early lets no replay in, since spent
// cookies are remembered apart.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "flows/gateway/flow_state.hpp"

namespace seawall::flows {

class ClosedFlows {
 public:
  struct Handlers {
    /// Sends its client a reset once more, and asks by this link whether it has had one.
    std::function<void(const packet::Flow&, const FlowState&, Link)> reset;
    /// Must remove it, from here and from the flows.
    std::function<void(const packet::Flow&, const FlowState&, Instant now)> forget;
  };

  /// By how many the flows of all living gateways crowd a site's table of this size.
  [[nodiscard]] static size_t excess(size_t flows, size_t table);

  ClosedFlows(FlowStates& flows, Handlers handlers) : flows_(flows), handlers_(std::move(handlers)) {}

  void add(const packet::Flow& flow, const FlowState& state);
  void remove(const packet::Flow& flow, const FlowState& state);
  /// Up to `most` flows: the heaviest source's first, and its oldest first. A source with no more than
  /// `fair_share` keeps those that have just closed, or whose last answer is still getting through.
  [[nodiscard]] std::vector<packet::Flow> choose(size_t most, size_t fair_share, Instant now) const;
  void tick(Instant now);

 private:
  using Source = packet::Address;
  using BySource = absl::btree_map<std::tuple<Source, Instant, FlowId>, packet::Flow>;
  struct Holding {
    Source source;
    size_t count = 0;
    Instant oldest;

    /// choose() looks at only so many, so among equals those that have just closed must come last.
    bool operator<(const Holding& other) const {
      return std::tie(other.count, oldest, source) < std::tie(count, other.oldest, other.source);
    }
  };
  struct Reminder {
    packet::Flow flow;
    FlowId id;
    Duration wait;
  };

  void revisit(const Reminder& reminder, FlowState& state, Instant now);
  void count(Source source, int change);
  [[nodiscard]] BySource::const_iterator oldest_of(Source source) const {
    return by_source_.lower_bound(std::tuple(source, Instant::min(), FlowId()));
  }

  FlowStates& flows_;
  Handlers handlers_;
  absl::btree_multimap<Instant, Reminder> reminders_;
  BySource by_source_;
  absl::flat_hash_map<Source, Holding> holdings_;
  absl::btree_set<Holding> heaviest_first_;
};

}  // namespace seawall::flows
